# Bug 1037: `status --wait` exited 0 with most edges down and none to spare

**Found by** the tester of upgrades and changes of edges.

**How it showed.** After `continue-without` had named three edges of five, the fleet was ready with no warning. One more loss stopped it.

**Cause.** `status` looked for absent edges, and counted copies of titles, only among the voters.

**Fix.** It goes by every edge that has joined and has not been removed, as `publish` does.

**Cost.** After `continue-without`, a fleet may not be ready until the lost edges are back or removed.

**Test.** `an_edge_that_is_down_counts_though_it_has_lost_its_vote`, which was not run without the fix. The tester's script showed the bug on the real programs, and passes now.
