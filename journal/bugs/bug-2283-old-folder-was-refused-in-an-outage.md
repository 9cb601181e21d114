# Bug 2283: a folder of 0.6 was refused in an outage

**Found by** a tester of launchers.

**What happened.** The studio had run `set-product` for a build of 0.6, and updates from the fleet worked. In an outage the same update failed at once, and advised `--replace`.

**The cause.** Only a fleet knows the products that were given later. The mirror's lack of an answer was taken for the fleet's word that it does not know the build.

**The fix.** If the folder is refused as an unknown game after the mirror has stood in for that question, the install leaves the mirror and waits for the fleet.

**The cost.** A folder that does hold an unknown game is refused only once the outage is over. A player who has only the mirror still needs a build that was exported `--from` the old folder.

**The test** is `tests/regressions/mirror/old-folder-is-refused-in-an-outage.py`.
