# Bug 1260: on a disk with no hard links, a long file still replaced one that had just been made

**Found by** the author of the fix for [bug 1094](bug-1094-rename-replaced-a-save-on-exfat.md), as what it left.

**How it showed.** On exFAT through FUSE, a file of over 64 MiB, or one with no room for a copy, got its name by a look and a rename. A save that was made between the two was lost.

**Cause.** The copy was one silent call, and nothing had set room aside for it.

**Fix.** A file of any length is copied, in synced steps of 8 MiB. Between two steps the application hears from the install and may cancel it. The copy also gives way to a program that waits to write it, since Linux ends a lease after 45 s. An update asks for the room of its longest file before any change, and a full disk is now an error.

The start of a copy used to be compared and then unlinked, which could delete a save too. It now moves into the work folder and is compared again there. It stays if a program has it open.

**What failed.** To hold the name with an empty file, check that it is still ours, and then rename, closes nothing. The check is only another look. A save that is renamed into place after it is replaced, and a game that opens the name after it writes to a file that has lost its name.

**What is left.** A file that is open or unreadable can't be copied whole, and Linux gives no lease on another user's, so a game's save could mix with the copy. Only a link or a rename moves those, and every rename there replaces. To leave such a file in the work folder would take it from the player for certain. That stays a known issue.

**Cost.** On such a disk, long files are now written twice too, and an update needs room for its longest file once more. A cancel that comes while old files are put back can leave the journal for the next run.

**Tests.** `a_save_under_the_name_of_a_long_file_survives_such_a_disk_too`, which was expected to fail before, the tests in `copies.rs`, and `tests/known-issues/installs/long-file-is-copied-on-exfat.py`, which was seen to fail without the fix. On real exFAT, 60 updates were killed or cancelled, 45 of them during a copy. The next run always gave the build and kept the save. `a_save_under_the_name_of_an_open_file_survives_such_a_disk_too` is expected to fail.
