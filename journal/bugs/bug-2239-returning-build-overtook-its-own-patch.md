# Bug 2239: a returning build overtook its own patch

**Found by** a tester's random sequences of commands. A withdrawn build was published again with `--hold`. Its patch back stayed withdrawn, and the command blamed another.

**Cause.** The index's entry gives every part its new time. The command then mended the patch with the stamp from its start, so the fleet took the command's own entry for a rival's.

**Fix.** Mending and giving up patches is now a command of its own, with a new stamp. It first sees that the build is still up, so it undoes no withdrawal.

To mend the patches before the index was dropped. The leader keeps a plain patch back to a preload withdrawn only while the index is up, so that order could have opened one that 0.5 had made.

**Test.** `returning-build-overtakes-its-own-patch.py`.
