# Bug 2210: one damaged bit lost the bans that waited for the archive

**Found** by a reader who checked 0.7's replaced tests.

**How it showed.** The folder's `history-unconfirmed` may be the only copy of a ban once most voters are given up. If it was damaged, `continue-without` could only refuse, and tell the operator to repeat bans that it could not name.

**The cause.** The file had a hash that showed damage, and nothing to mend it from.

**The fix.** Commands also write `history-unconfirmed.spare`. A damaged file is read from the spare if its hash or its lines still show that the two were the same. That test matters, since a command of 0.7 writes only the first file,
and an older spare would drop a ban without a word. Damage to both halves of the file, or to both files, is still refused.

**The cost.** A command syncs one more small file while the archive is down.

**Tests.** `a_spare_mends_any_flipped_bit_unless_it_is_older_than_the_file`. The script `damaged-unconfirmed-file-is-fatal-or-silent.py` used to accept a refusal, and now demands that the ban holds.
