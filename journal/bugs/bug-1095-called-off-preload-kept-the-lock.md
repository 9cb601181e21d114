# Bug 1095: a preload that was called off kept the hotfix out of its folder

**Found by** the tester of connectors.

**How it showed.** A branch moved to a hotfix while a launcher preloaded its next build. The preload went back to waiting, and every update of the folder was told that another program was updating it.

**Cause.** An install that asked for its branch's index again kept the folder's lock, though that wait has no end.

**Fix.** The lock is held only while there is an index to work on.

**Cost.** Another update may take the folder in between, and the first then ends as busy.

**Test.** `a_preload_whose_move_is_called_off_leaves_the_folder_to_the_hotfix`, which was seen to fail without the fix.
