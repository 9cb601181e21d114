# Bug 677: a preload that a later build had overtaken stayed on the disk

**Found by** the author of builds and patches, who listed it as a limit.

**How it showed.** A player preloaded 2.0, was away for its release, and updated to 2.1. The preload kept its room until the next one.

**Cause.** Nothing in the folder told a later build from a hotfix, which is also published after the preload and must spare it.

**Fix.** A preload's mark has its serial and name. An update to a later serial asks the fleet for that build's index. If it is out or withdrawn, and the branch's preview is not that build, the preload is deleted once the update is done. Any other answer keeps it.

**Cost.** Up to two more look-ups in such an update. A preload that 0.5 made, or whose build this token does not cover, still stays until the next. One that is out on another branch is deleted by a hotfix, if the token covers it and the player's branch has no move to it.

**Test.** `a_preload_goes_once_a_later_build_has_overtaken_it_and_no_sooner`. It needs the new look-up, so it was not run on the old code.
