# Bug 778: an edge that reached every voter but the leader served nobody

**Found by** the tester of the fleet's core.

**How it showed.** With one path broken, the edge at its far end stayed stale until the path was back.

**Cause.** Only the leader answers a quorum read, and messages went only straight to it.

**Fix.** A report names the leader that its edge reaches. An edge that has had no read for 1.5 s, and gets such a report but none from that leader, sends the group's messages through the edge that reported. The leader answers by the way that they came. Only a current edge passes messages on, and only between its leader and a member, so an edge that was removed or revoked gains nothing.

**Cost.** The edge can be stale for a moment before the detour begins. It takes a leader and a third edge of 0.6.

**Test.** `an_edge_that_reaches_every_voter_but_the_leader_goes_on_serving` was expected to fail before. Another test adds paths that fail one way, a restart and the loss of the third edge. `an_edge_that_is_cut_off_from_the_leader_alone_loses_its_lease` asserted the bug. It now runs with no edge that passes messages on, as beside 0.5, and a new test demands that the edge otherwise has the ban when the command returns.
