# Bug 781: a folder that had missed a move could move the archive back unasked

**Found by** the tester of the operator's tools, by reading.

**How it showed.** The old place had been deleted, so it looked lost to that folder. `seed-archive` with no place filled it again, and retired the healthy archive that the edges used.

**Cause.** The default place came from the folder alone.

**Fix.** With no place named, the command refuses if every edge that answers uses a whole archive somewhere else, and it names that.

**Cost.** None.

**Test.** The last step of `edge-is-added-with-an-archive-that-has-moved.py`.
