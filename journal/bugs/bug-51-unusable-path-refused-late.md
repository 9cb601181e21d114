# Bug 51: a path that can't be replaced was refused only at the end

**Found by** the tester of the clients, and by the tester who ran the product as it is run in the field.

**How it showed.** An immutable file, a mount point and another user's file in a sticky folder were each refused after the whole title had come. A second user of one `scratch_path` got `STORAGE` in place of `IN_USE`.

**Cause.** The early check asked only whether the file could be written, which is not what a rename needs. The C library mapped a busy file to `IN_USE` in one of its two places.

**Fix.** `statx` tells a mount point. For the rest the kernel is asked: `rmdir` on a regular file makes every check that a rename would, and only then fails with `ENOTDIR`. The statuses are mapped in one place.

**What was rejected.** Repeating the kernel's rules for sticky folders, capabilities and flags, which would have missed an append-only folder.

**Cost.** None.

**Tests.** `a_file_that_cannot_be_replaced_is_refused_before_the_download`, and the test of statuses in `tidecast-c`. The first fails with the fix taken out.
