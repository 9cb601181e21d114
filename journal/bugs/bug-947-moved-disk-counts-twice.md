# Bug 947: an edge that took over another's disk counted its downloads again

**Found by** the tester of the fixes to rollbacks, detours and moves.

**How it showed.** After `replace-edge` to a new address with the old `data_dir`, `status` counted more downloads than there had been.

**Cause.** The files of counts named no edge. The new edge took them for its own, and the others' copy of the removed edge was added to them.

**Fix.** The file `counted-by` names the edge. Any other deletes the counts before it starts.

**Cost.** A disk that 0.5 was the last to use names no edge, so upgrade an edge before you move its disk.

**Test.** `counts_come_back_only_to_the_edge_that_made_them`, and `tests/known-issues/history/moved-disk-counts-downloads-twice.py`, which was seen to fail without the fix.
