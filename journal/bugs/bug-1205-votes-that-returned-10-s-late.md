# Bug 1205: a site's votes could return 10 s late

**Found by** `dead_voters_are_replaced_and_votes_return_to_their_site`, when the fix of [bug 1201](bug-1201-borne-out-by-a-late-count.md) moved the leader's heartbeats.

**Cause.** An edge gets a vote only once it has found the fleet's late entries in its archive. One that heard its leader before its first tick checked the last slot of its old copy instead. In a fleet with nine voters, its next check came 10 s later.

**Fix.** An edge goes on checking until it has found as much as the archive held when it first heard a leader.

**What failed.** Putting the check off until the copy had caught up missed an edge whose old copy still called it a voter.

**Test.** `votes_return_at_once_whenever_their_sites_edges_start`, which failed before the fix.
