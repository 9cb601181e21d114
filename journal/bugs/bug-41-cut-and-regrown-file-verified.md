# Bug 41: `get` said "verified" of a file that had been cut and regrown

**Found by** the tester of the clients.

**How it showed.** During a hotfix of 40 MiB, another program cut 100 bytes off the partial file with `truncate(2)` and gave it its length back. `get` exited 0 with the title's hash, and 100 wrong bytes.

**Cause.** Blocks were read back as they were synced. The last read of the whole file was skipped if inotify, a lease and a search for holes showed no other writer. That rested on `truncate(2)` leaving the file short or
with a hole, and within a page it leaves neither.

**Fix.** The watch is deleted, and so is the thread that read blocks back on the way. The whole file is synced and read from the disk at the end, always. The file is still read once, but later. A cancel
interrupts that read, and keeps every block.

**What was rejected.** Also watching for `IN_MODIFY` or the time of change. Neither can tell the sink's own writes from another's, and neither sees a disk that rots in the hours between a block's check and the end.

**Cost.** The read no longer overlaps the download. For 2.4 GB it took 1.8, 1.9 and 2.1 s in the example `storage_load`, on a shared disk of a busy machine. At that rate a title of 48 GB ends
about 40 s later, and on a disk of 100 MB/s 8 minutes later. Decoding, writing and reading back its last 7.2 GB used to take 13.6 to 16.9 s, on another disk.

**Tests.** `a_large_file_is_checked_at_the_end_however_it_was_changed`. It replaces a test that demanded the skipped read, and keeps all of that one's kinds of change. It fails if the last read counts for nothing.
