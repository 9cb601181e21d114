# Bug 667: a mod in a read-only folder stopped every update

**Found by** the tester of folders.

**How it showed.** The folder's owner was told "Permission denied" in every run.

**Cause.** The file was set aside before its folder had been made writable.

**Fix.** Folders are opened first, as a step that can be undone.

**Cost.** None.

**Test.** `a_read_only_folder_is_no_obstacle_to_setting_a_file_aside`.
