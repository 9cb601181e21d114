# Bug 506: A restarted relay forgot the fleet's new edges

Found by the tester of the operator's tools.

**How it showed.** Every edge was replaced in turn, and a relay followed them. After its next restart it was down for good.

**Cause.** It kept the edges that it had learned only in memory, and its profile named the old ones.

**Fix.** It keeps them in the file `edges` of its `data_dir`, and dials those before the profile's.

**Cost.** One small write at each start and each change of edges. A `data_dir` that is reused for another fleet delays the first report by up to 1.4 s for each old edge.

**Test.** `a_restarted_relay_finds_edges_that_its_profile_does_not_name`. It fails with the fix taken out.
