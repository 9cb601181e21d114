# Bug 1155: an update called a folder verified, though another had taken its path

**Found by** the tester of clients and connectors.

**How it showed.** A player moved the game aside and put a backup in its place, while `get` was updating it. `get` exited 0 and printed the new build's hash beside a path whose 301 files were all the old build's. And an install with a relative path, which waited for a release while its launcher changed directory, made a new folder there and reported success.

**Causes.** An update reaches files through a descriptor, but its record, its label and its verdict go by the path. Nothing compared the two, as is done for a single file. The path was also first resolved only once the index had come.

**Fix.** Every sync of a folder checks that the path, as given and with its links followed, still leads to the open folder. Each step of an update ends with a sync, and so does the whole, so no caller can miss that. An install makes its path absolute at once, and so does the C library with `scratch_path`.

The new test then showed that a backup which is put back under a later build's record was taken for that build, so its changed files were kept as the player's. A label that names another build now makes the update look at what the folder is.

**What failed.** The tester of players broke that fix twice. An add-on that was merged with `cp -a` brought its label, and the game was then refused as another. So a label now beats a record only if most of what only the recorded build has is gone. And `get -o ..`, from a folder that the new build drops, stopped half-way, so the path is now resolved as far as its last `..`. Each has a test beside the first.

**Cost.** Two more calls for each sync. A folder that is moved during its update is left as after a crash, where it used to be finished under the wrong name. If it is then far from its record, the next update keeps the old build's changed files as the player's.

**Test.** `a_folder_that_is_swapped_at_any_step_is_not_called_updated_and_both_can_be_updated_later`. The tester's two scripts failed before the fix and pass with it. The relative path has [tests of its own](bug-1264-leads-and-debts-of-the-c-library.md).
