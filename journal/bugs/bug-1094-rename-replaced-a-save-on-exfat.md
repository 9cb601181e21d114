# Bug 1094: on a disk with no hard links, a rename replaced a file that had just been made

**Found by** the author of the fix for [bug 674](bug-674-rename-replaced-a-new-file.md), as what it left.

**How it showed.** On exFAT through FUSE, a save that was made between the look at a name and the rename was replaced by the build's file.

**Cause.** An exclusive create is the only call there that takes a name and replaces nothing.

**Fix.** The file is created under its name, and filled from the work folder. A write lease keeps a game that opens it waiting, so the game writes last, and the final check sets its save aside. A synced note names the copy, so that the next run removes the start of one that was killed. Otherwise that would pass for the player's file.

**What failed.** An empty file that holds the name until a rename protects no game that saves by renaming. A copy of a long pack would need its room twice, even in a first install. So a file of over 64 MiB is still renamed, as is one that is open, is another user's or has no room for its copy. That stays a known issue.
The tester of players read that a copy which ran out of room removed whatever had its name by then. It now looks first whether that is still its own, which `a_copy_that_fails_removes_no_save_that_has_taken_its_name` checks.

**Cost.** On such a disk, each short file is written twice and synced up to three more times. On an image in memory, an update of 301 files took 4.0 s, against 3.1 s, in one run each. A file that is kept as `NAME.yours-1` gets a new date.

**Tests.** `a_save_at_the_last_instant_survives_a_disk_that_has_no_hard_links_either`, which was expected to fail before, `a_file_is_moved_by_a_copy_unless_it_is_open` and `only_the_start_of_a_copy_is_removed_after_a_kill`. On real exFAT, 12 updates were killed during a copy, and each then gave exactly the build.
