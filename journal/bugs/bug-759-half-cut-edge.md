# Bug 759: an edge that was cut off from the leader alone went on sending a withdrawn title

**Found by** the tester of the fleet's core.

**How it showed.** It sent the title for 19 s after `withdraw` had returned.

**Cause.** Other voters' clocks renewed its lease, which is meant to carry channels through an election.

**Fix.** A report says whether its edge has a leader and is current. An edge that hears such a report, and is not current itself, renews its lease no more.

**Cost.** Such an edge's channels move after about 3 s, where they moved with its last key.

**Test.** `an_edge_that_is_cut_off_from_the_leader_alone_loses_its_lease`.
