# Bug 104: a voter that was down while its peers were replaced never rejoined

**Found by** the second tester of the core.

**How it showed.** The edge waited for good for two edges that had been removed, while the leader kept calling it.

**Cause.** An edge surveys only those that it dials, which it knows from its config and its log. It takes no entry until a survey succeeds.

**Fix.** Until it has caught up, an edge dials any edge of its fleet that calls it, at the address that the call came from. That edge's report names the other members.

**Cost.** None.

**Test.** `a_voter_rejoins_after_every_edge_that_it_knew_was_replaced`.
