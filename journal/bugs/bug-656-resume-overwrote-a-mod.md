# Bug 656: an update that resumed overwrote a file that was added after its kill

**Found by** the tester of folders.

**How it showed.** After a kill the player copied in `lang/pl.txt`, a name that the new build adds. The next run replaced it.

**Cause.** Under a journal, half-written files lay in the game's own places, so anything there was taken for one.

**Fix.** Half-done files exist only in the work folder. A finished one is proven there, and gets its name by a rename that replaces nothing. Under a journal of 0.5, a file is also claimed if each of its pieces is a build's or has a hole. The tester of the fixes showed that this took a save that had a hole, so a file of up to 64 MiB now also needs one piece of a build.

**Cost.** FUSE and NFS may lack that kind of rename. There the name is looked up just before, which leaves a window of one system call. A small file that 0.5 had half punched may be kept as a copy.

**Test.** `no_byte_of_a_players_is_lost_and_a_folder_with_no_journal_is_a_build`, and `tests/known-issues/folders/updates-of-0.5-finish.py` with the real 0.5.
