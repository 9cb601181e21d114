# Bug 1270: on exFAT, a killed update needed more room than it had begun with

**Found by** the tester of players.

**How it showed.** An update that had just fitted was killed under its journal. Every later run said that the disk was full, and the game was gone meanwhile.

**Cause.** On a disk with no holes, a staged file takes the room of every byte before its last piece. The check asked for the room of the unchanged pieces there once more.

**Fix.** What the staged file takes already is counted.

**Cost.** One more look at each such file.

**Test.** `tests/known-issues/installs/killed-update-fits-on-exfat.py`, which was seen to fail without the fix.
