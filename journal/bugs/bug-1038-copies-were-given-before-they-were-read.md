# Bug 1038: a new disk could miss a removed edge's counts for good

**Found by** `a_removed_edges_counts_outlast_a_power_cut_and_reach_a_new_disk`, which failed in two runs of four on a busy machine.

**How it showed.** After a power cut, the edge with the empty disk never got the counts that another edge had saved.

**Cause.** An edge began to answer while it was still reading its saved copies. A question that had been waiting got an empty answer, and is asked only once. That was read from the code, and not traced.

**Fix.** The edge reads the file before it answers anything.

**Cost.** None.

**Test.** The same test.
