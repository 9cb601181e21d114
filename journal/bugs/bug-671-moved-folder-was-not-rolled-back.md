# Bug 671: a folder that had moved without its record was not rolled back exactly

**Found by** the author of builds and patches, who listed it as a limit.

**How it showed.** The rollback set the later build's changed files aside, and left those that it had added.

**Cause.** A folder was only compared with the builds that the wanted index lists, which are all earlier ones.

**Fix.** The records beside the folder are candidates too. So is the build that an extended attribute of the folder names, whose manifest comes from the fleet. A record inside the folder would be simpler, but the folder would then differ from what the studio published.

**Cost.** A folder that is copied far away by a tool that drops attributes still keeps those files, and so does one that is moved far away while its build is withdrawn. Nothing there tells them from the player's.

Two more ways to mend that were weighed. An index never changes, so the fleet would need a new message that lists a build's successors, and it would have to hide those that are secret. A list of each user's installs would help only on the machine that the copy came from, and would have a library keep files outside the game. Neither was built.

**Test.** `a_folder_that_has_moved_without_its_record_is_rolled_back_exactly`.
