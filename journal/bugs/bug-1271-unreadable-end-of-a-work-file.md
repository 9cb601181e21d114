# Bug 1271: an unreadable last sector of `PATH.resume` still stopped a download

**Found by** the tester of players, in the fix for [bug 1303](bug-1303-unreadable-work-file.md).

**How it showed.** Every later `get` failed with an I/O error.

**Causes.** To set a file's length reads its last sector too, and only writes were mended. To erase just the part of that sector that the file has reads it as well.

**Fix.** A change of length is mended as a write is. A bad last page is cut off, and the file then gets its length back.

**Cost.** One more look at the file for each change of length.

**Test.** `tests/known-issues/installs/unreadable-work-file-stops-a-download-for-good.py` now spoils each end in turn. The tester's script failed without the fix and passes with it.
