# Bug 1441: a changed attribute was called a failing disk

**Found by** a test that was made from public reports about indexers.

**How it showed.** A program set an extended attribute of the partial file again and again during the last check. Each change cost another whole read, and the fourth ended `get` with "the disk is failing". One change of the file during `--in-place`, or just after the check, was fatal at once.

**Cause.** A proof held only while the file's change time stood still, and that also moves with attributes, modes and links.

**What was rejected.** The time of writing alone would miss any tool that puts it back. A lease for the whole check hangs other programs while this one is stopped. Inotify alone misses a write through a mapping ([bug 41](bug-41-cut-and-regrown-file-verified.md)).

**Fix.** If the change time alone has moved, the proof still holds when Linux has reported no write and no closing of a writable descriptor since before the stamp, and a momentary lease shows that nobody else has the file open. Any writer is then excluded, since a mapping keeps its file open. The bytes are still all read from the disk.

**What is left.** Linux does not see every writer on FUSE, NFS or an overlay, and a reader that keeps the file open prevents the lease. There a change still costs another read. If no byte was wrong, the error of a download to a new file no longer blames the disk.

**Cost.** One inotify instance from the last check to the end of the download.

**Tests.** `an_indexer_that_keeps_setting_attributes_fails_no_download`, which fails without the fix, and the two in `watch.rs`. `no_write_is_taken_for_one_though_its_time_is_put_back` fails without the lease, and without the reports.
