# Bug 1261: one unreadable sector in a long file took the game away

**Found by** the tester of folders, gateways and the C library, on ext4 over a drive whose sectors fail.

**How it showed.** An update moved the changed files away, and then failed in every run, with its journal left. That took an unreadable last sector, or any sector that a write did not mend, in the old file or in the new one. `get --in-place` could not mend a last sector either.

**Cause.** A long file was always mended where it was. Linux must read a sector of which it writes only a part, and a worn card may never give a sector back.

**Fix.** A file with an unreadable piece is never written. Its sound pieces move to a new file, and their room is freed as they go. The bad piece is kept until the update ends, so that the new file can't get it. A staged file that turns out to have such a piece is treated alike.
`--in-place` has no other file to use, so it cuts an unreadable last block off before it writes that anew.

**Cost.** Such a file is written whole, where one piece was enough on a drive that remaps sectors. On a disk with no holes, or under a snapshot, that needs room for a copy. A sector that stays bad is free again after the update, and may meet a later one.

**Tests.** `a_long_file_with_a_sector_that_stays_unreadable_is_made_elsewhere` and `so_is_a_new_file_that_has_been_given_such_a_sector`, which were seen to fail without the fix, and `tests/known-issues/installs/unreadable-sectors-are-mended.py`, which joins the tester's scripts.
