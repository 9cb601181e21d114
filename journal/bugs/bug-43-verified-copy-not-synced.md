# Bug 43: `get` called a copy verified without syncing it

**Found by** the tester who ran the product as it is run in the field.

**How it showed.** A title was copied with `cp`, `get` said that it was verified, and the power failed. The file was gone.

**Cause.** The check of a file that is already at the path read the page cache, and synced neither the file nor its folder.

**Fix.** Every survey now syncs the file and drops its cached pages first, so it reads what the disk has. A copy that can't be synced is not adopted, and the folder is synced too.

**Cost.** A copy that is in the page cache is read from the disk all the same.

**Tests.** `a_copy_that_was_found_to_be_right_is_there_afterwards`, which shuts an ext4 file system down without a flush. It fails with the syncs taken out.
