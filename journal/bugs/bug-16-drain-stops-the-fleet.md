# Bug 16: `drain` without `--force` stopped the fleet

**Found by** the testers of the core and of the operator's commands.

**How it showed.** `drain` passed just after another edge had been cut off, replaced or had its certificate revoked. It also let the leader go when the two followers could not reach each other.

**Cause.** The check trusted health, which stayed good until the edge's keys ran out ([bug 13](bug-13-healthy-while-serving-nobody.md)). It also counted edges, and never asked whether they were connected.

**Fix.** Health now follows admission. Some edge that stays must also have two-way links to a majority that stays. `status` warns of two serving edges that can't reach each other.

**What would not have worked.** Requiring that each edge has a leader, as one report suggested. Both followers had one.

**Cost.** None measured. A fault in the moment before a drain may not show yet, which is no worse than one in the moment after.

**Test.** The edge's `the_edges_that_stay_must_reach_each_other_both_ways`.

**The rest.** A later tester had five edges, with one dead and the path between two others cut. `drain` let a fourth go, since the leader still reached two. But an edge serves only while it hears a majority itself, so only the leader served.
Now every serving edge that stays must keep two-way links to a majority. That also refuses a step that would strand just one edge of many, which the operator can drain first.
The test is `it_is_not_enough_that_one_edge_that_stays_reaches_a_majority`. Only the tester's script was seen to fail without the fix.
