# Bug 915: an edge's crowd and its history each counted all of its spare memory

**Found by** reading the fix for [bug 900](bug-900-lists-stop-every-limited-edge.md). Nobody has seen an edge run out in this way.

**Fix.** Each gets what the other leaves. Ten times a second, the edge lowers its limit on consoles by the history's footprint, and tells the leader what its consoles take.

**What we did not do.** A fixed split would have halved both of the manual's figures.

**Cost.** A long list can be refused while an edge's memory is full of consoles. Single bans still pass.

**Tests.** `a_crowd_gets_only_what_the_history_leaves` and `a_large_edit_must_fit_beside_the_crowd_of_each_edge_that_is_not_gone`. Both use parts that the fix added, so neither was run without it. No real crowd was run under a limit.
