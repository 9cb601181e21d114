# Bug 1303: an unreadable sector in `PATH.resume` stopped a download for good

**Found by** the tester of clients, on ext4 over a drive whose sectors can be made unreadable.

**How it showed.** Every later `get` failed with an I/O error, though the drive would have remapped the sector at its next write.

**Cause.** The kernel must read a page that a write covers only in part, and headers, proofs and last blocks are written so.

**Fix.** When a write to any of a download's working files fails, and the page at either end of it can't be read, that page is freed and the write is made again. Nothing readable is lost, and no working file is trusted anyway. It costs nothing unless a write fails.

**What failed.** The first fix missed a file's last sector, which the tester of that fix found. It was mended afterwards.

**Two refusals stay, by design.** Only a header shows that a file is a download's, and [no other file may be touched](bug-605-users-file-taken-for-a-partial.md). So `discard` refuses if it can read no header, and `--in-place` refuses such a `PATH.partial-new` and says to delete it.

**Test.** `tests/known-issues/installs/unreadable-work-file-stops-a-download-for-good.py`, which was seen to fail without the fix. It spoils only `PATH.resume`.
