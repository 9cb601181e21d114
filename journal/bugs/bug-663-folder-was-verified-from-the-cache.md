# Bug 663: a folder was called verified though the disk did not hold it

**Found by** the tester of folders.

**How it showed.** A power cut emptied the files of a copied folder, and all 100 files of an install on FUSE. After a failed write, the next run said verified. And a rollback on exFAT said verified and changed nothing.

**Cause.** Files were read from the page cache, and only those that the run had written were synced. Past 64 it trusted `syncfs`, which does not reach a FUSE server. FUSE also caches each spelling of a name as a file of its own.

**Fix.** Every read that decides that a piece is right goes through `Proof`, which syncs the file and reads the disk. Every folder of the build is synced. Paths are turned into the spelling that the disk lists.

**Cost.** Every check runs at the disk's speed, and FUSE pays a sync for each file.

**Test.** `files_that_an_update_only_found_are_synced_too`, `many_files_are_synced_through_fuse` and `bytes_that_are_right_only_in_the_cache_are_mended`.
