# Bug 762: an edge that only votes never became ready, took room for titles, and vouched for nobody

**Found by** the tester of the fleet's core, and the tester of recovery.

**How it showed.** `systemctl start` hung on it. It reserved twice each title's size and paged the operator. With the path between two sites broken, both sent every channel.

**Cause.** It ran a serving edge's upkeep and waited for consoles, and the others dropped its heartbeats once they had counted them.

**Fix.** It is ready once it votes. It fills nothing and frees its partial copies, but keeps a whole one, which may be the last. Its word that an edge is alive is enough, since the edges of one site would otherwise outvote it.

**Cost.** No edge vouches for one that is impaired, so starved edges can still both send. The overlap in 30 s was 24, 10 and 7 s on an overloaded machine, and 0 s once that had eased.

**Test.** Two steps of `a_voter_at_a_third_site_lets_either_of_two_be_lost_and_serves_nobody`, and `a_voter_that_serves_nobody_vouches_for_the_edge_at_the_other_site`.
