# Bug 902: a long list filled the disks, and then nothing could be withdrawn

**Found by** the tester of load and limits.

**How it showed.** Titles left 32 MiB, and 500,000 revocations took it. `withdraw` then said that the fleet had no majority.

**Cause.** The leader took entries that the voters could not sync, and every later change waited behind those.

**Fix.** Each edge measures its disk after each write and four times a second. An edit of over 2 kB must leave most voters room for 64 more like it, or 8 MiB. Only lists, maps and builds' indexes are judged, so `withdraw` always passes.
We chose most voters and not all, since one full disk must not hold up a list of bans.

**Cost.** A long list can be refused part of the way through. The command says so.

**Test.** `a_large_edit_is_refused_only_while_most_voters_lack_the_disk_for_it`.
