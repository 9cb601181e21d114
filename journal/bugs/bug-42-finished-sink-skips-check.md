# Bug 42: a download to a finished handle returned OK without looking

**Found by** the tester of the clients.

**How it showed.** A game kept its `tidecast_file`, and a read reported damage. It ran a new download to that handle, which returned OK and left the file wrong.

**Cause.** The state `Finished` answered `open`, `confirm` and `finish` from memory.

**Fix.** `open` takes new working files whenever the partial file is no longer at its name, and goes on as a new sink would. So a finished handle checks its file, mends it as a hotfix, and can take another version.
The same rule lets a handle go on after its partial file was deleted. A sink that is opened again after a failed read proves its partial file again. A copy that was found to be right is confirmed only if it is still the same
file, unchanged.

**What was rejected.** Refusing a second download, which would have been correct, but a repair is just what the game wants at that point.

**Cost.** A second download to a finished handle reads the file.

**Tests.** `a_sink_that_has_finished_looks_at_its_file_again_for_the_next_download` and `a_copy_that_changes_after_it_was_found_to_be_right_is_not_confirmed`. Each fails with its part of the fix taken out.
