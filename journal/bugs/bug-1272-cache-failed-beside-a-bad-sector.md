# Bug 1272: a bad sector in a short file failed an update once

**Found by** the tester of players.

**How it showed.** The update took the old files away, and then said that the disk was failing. A second run finished.

**Cause.** The survey reads from the disk itself, and found one bad piece. The others were then copied through the page cache, which reads in large parts, and so failed for a sound piece beside it.

**Fix.** A read of a folder's file that gives `EIO` is made again from the disk itself.

**Cost.** None, unless a read fails.

**Test.** `tests/known-issues/installs/bad-sector-in-a-short-file-fails-an-update.py`, which was seen to fail without the fix.
