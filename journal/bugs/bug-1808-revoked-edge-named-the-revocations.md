# Bug 1808: a publish could take its revocations from the revoked edge

**How we knew.** On starved cores, `a_named_admin_sends_nothing_to_an_edge_that_the_owner_has_revoked` once found a partial copy on that edge.

**The cause, as read.** A folder that lacks a revocation learnt the fleet's list from the first edge to answer. That can be the revoked edge, in the moment before the others have closed its connections, and it is the one edge that nobody tells. The run's logs were gone, so this was not confirmed.

**The fix.** A publish takes the lists of most edges, and so of at least one that has been told. That costs one more round trip for each title.
