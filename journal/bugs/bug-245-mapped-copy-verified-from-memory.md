# Bug 245: a mapped file was verified from memory

**Found by** the tester of the fixes to the console's files.

**How it showed.** A game had its title mapped, and 4 KiB of it rotted on the disk. `get` called it verified, and after a restart it was wrong.

**Cause.** The fix of bug 43 asked the kernel to drop the file's cached pages, and it keeps those that are mapped.

**Fix.** A file that is already at the path is read with direct I/O, as a finished download is. A file system without direct I/O is still read through the cache.

**Cost.** Not measured. It reads 1 MiB at a time, with no read-ahead.

**Tests.** `a_copy_that_a_game_has_mapped_is_checked_on_the_disk_and_not_in_memory`. Each test that is named fails without its fix.
