# Bug 753: damage to a copy of the history passed for its end, and was never looked for

**Found by** the tester of the known issues, and the tester of the fleet's core.

**How it showed.** One flipped bit in an entry's length made `seed-archive` drop a ban with no flag. A lone edge confirmed a ban 30 s after an older entry had rotted, so no copy could give it back. And a torn write on full disks stopped a start.

**Cause.** A length that reaches past the file's end looks like a torn write. A copy was read only at a start. The notes needed a new file, for which no room was kept.

**Fix.** `history-length` says how many bytes were synced at least, so a copy that gives fewer is damaged, even if it was cut between two entries. Without that file, any byte that is left over is damage. A running edge reads its copy back from the disk every 2 s, and writes it again from memory. The next notes have their room beforehand.

**What did not work.** Counting every leftover byte as damage is simpler. But a power cut that also loses the archive would then often need `--give-up-later-changes`, and a file that was cut between entries would still pass.

**Cost.** One small write for each change, which is synced later. A copy of 100 MB is read every 100 s. Damage in the seconds before a restart is found but can't be mended from memory.

**Test.** `a_copy_that_ends_early_counts_toward_seeding_only_if_a_write_was_torn` and `a_running_edge_mends_a_copy_that_is_damaged_shortened_or_deleted`. The full disk was played only on the real programs.
