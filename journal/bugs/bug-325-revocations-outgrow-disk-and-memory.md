# Bug 325: many revocations outgrew the edges' disks and memory

**Found by** the tester of the core. **It is partly open.**

**How it showed.** With 200,000 consoles revoked and the disks as full as `publish` allows, every edge said `no quorum` after the log's next snapshot, and `withdraw` failed.

**Cause.** Titles leave 32 MiB for the log, and that snapshot took more. Every edge makes it at the same entry, and retried the write for ever, ahead of all entries.

**Fix.** An edge writes a large snapshot of its own only if there is room, and otherwise keeps the entries in its file. It tries again at the next snapshot.

**Cost.** The file grows meanwhile, by an entry every 10 s, until room is freed. An edge that is sent a snapshot still needs room for it.

**Test.** `entries_stay_in_the_file_until_it_has_a_snapshot_of_them`.

**What the tester of the fix found.** An edge that had been away was sent the snapshot, had no room for it, and never caught up. Edges now put off making one whose estimated size does not fit, so the leader still has the entries to send.
A long list of revocations could also fill every disk by itself. A leader now refuses an entry of over 64 KiB that would leave it under 16 MiB: see `the_last_of_a_disk_takes_only_small_entries`. Only the tester's script covers the first.
At first only the leader's disk counted, so one tight disk refused a list beside two healthy ones. The tester of the commands found that, and only that tester's scripts cover it. The leader now asks the others, and refuses only if no majority has room.

**What is left.** The tester measured 600 MB of memory for a million revocations, and 1,270 MB during a snapshot. An edge whose `ulimit` is lower aborts. Each console is in three tables, and sharing one would change every snapshot.
That was not tried. The manual now counts this memory, and `tests/known-issues/clients/revocations-abort-edge-under-limit.py` shows the abort.
