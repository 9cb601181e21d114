# Bug 601: a file was called verified from the page cache

**Found by** the testers of the console and of folders.

**How it showed.** A drive lost a write. On ext4 with `data=journal`, and with `--in-place` on any file system, `get` said "verified" of a file that was wrong after a remount. In place, it also said so of a path that another file had taken.

**Cause.** There were three definitions of verified. One trusted `O_DIRECT`, which that ext4 serves from the cache. The others read through the cache, and did not look at the path again.

**Fix.** `Proof` is the only one. It syncs the file and stamps it, evicts each run of 4 MiB, reads it directly, and then says whether the name still leads to that unchanged file. Eviction is only advice, so `mincore` checks it, and it is repeated after a sync for as long as fewer pages stay.

**What was rejected.** Sleeping between evictions, or failing when pages stay. They always stay on tmpfs and where a program maps them, and `mincore` reports all of them to a user who may not write the file.

**Cost.** A few more system calls for each run. A page that another program has mapped is still read from memory, on a file system that also lacks real direct reads.

**Test.** `a_lost_write_is_found_where_direct_reads_come_from_the_cache`, and the seeded `a_file_that_is_called_verified_is_on_the_disk_whatever_befell_its_download`. That one draws lost writes, replaced paths and power cuts on a real ext4, for both sinks.
