# Bug 1304: an update in place needed room for a file's growth twice on exFAT

**Found by** the tester of clients.

**How it showed.** A file grew by 20 MiB with 30 MiB free. The whole download came, and then every try failed for want of room. The old file stayed.

**Cause.** The waiting blocks are taken from the end of their file, so that its room comes back as they go. That wrote the last block first, and a disk without holes then takes all the growth at once.

**Fix.** If the disk has no room for the growth beside the waiting blocks, those are first put in the opposite order within their file. A crash during that costs two blocks at most.

**Cost.** On so full a disk, each waiting block is read and written once or twice more.

**Test.** `tests/known-issues/installs/in-place-needs-twice-the-growth-on-exfat.py`, which was seen to fail without the fix.
