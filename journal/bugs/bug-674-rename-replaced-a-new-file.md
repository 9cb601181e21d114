# Bug 674: on FUSE and NFS, a rename replaced a file that had just been made

**Found by** a reading of `folder.rs`.

**How it showed.** With `renameat2` refused and the next call delayed, a save that was made meanwhile was replaced by the build's file.

**Cause.** Those disks have no rename that replaces nothing, so the name was looked up first.

**Fix.** Every move now has one end in the work folder, where no player makes names. A move into it is a plain rename. A move out of it is a hard link, which never replaces, and then an unlink. So a file that is kept as `NAME.yours-1` passes through the work folder.

A kill between the two calls leaves a staged name on a file that may then become a save. So a staged file that has another name is dropped, and never written.

**What failed.** A link straight from the old name to `NAME.yours-1` was rejected, since the unlink could delete a save that had just been renamed into place. A disk that has no hard links either still has the window. To make the name first with `O_EXCL` would not close it, as a game that then opens that name writes to a file that is about to be replaced. [Bug 1094](bug-1094-rename-replaced-a-save-on-exfat.md) mends most of that.

**Cost.** One more rename for each file that is kept. On those disks, a link and an unlink for each file. If a backup hard-links the folder during an update, the staged files may have to be fetched again.

**Test.** `a_save_at_the_last_instant_survives_a_disk_whose_renames_always_replace`, whose twin without links runs the old code and fails. `a_save_is_not_written_over_through_a_staged_name_that_a_kill_has_left_it` failed without its part of the fix.
