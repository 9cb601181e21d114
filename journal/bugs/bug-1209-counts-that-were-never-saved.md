# Bug 1209: counts whose save was slow or failed were never saved

**Found by** a loaded run of CI, in which `a_removed_edges_counts_outlast_a_power_cut_and_reach_a_new_disk` once gave up waiting for a removed edge's counts to be saved.

**Cause.** Reading the code gave two, and the log does not say which it was.

- An edge gave up on a write of its counts after 1 s, or after an error, but noted them as saved. A removed edge's counts never change again, so a power cut then lost them.
- The test took for granted that the leaving edge served its download. An edge that can't serve for a moment names the others to the console, and then the leaving edge has nothing to save.

**Fix.** Counts are noted as saved only once they are, both an edge's own and its copies. A slow write is waited for, so writes do not pile up on a disk that hangs. Only the last save, as the edge stops, keeps its limit of 1 s. The test downloads until the leaving edge has served one, and looks for that edge's entry in the file.

**Test.** `counts_that_could_not_be_saved_are_saved_later_though_they_have_not_changed`. It calls a new function, so it was not run without the fix.
