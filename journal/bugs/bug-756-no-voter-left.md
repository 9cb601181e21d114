# Bug 756: `continue-without` failed when no voter was left, and took an edge that never existed

**Found by** the tester of the fleet's core, the tester of recovery and two others.

**How it showed.** Three sound edges of twelve could never go on once the nine voters were lost. `continue-without 77` exited 0.

**Cause.** The new voters were the old ones less those given up, and no number was checked.

**Fix.** If none is left, up to nine of the other settled edges get the votes, and all of those must pledge. An unknown number is refused, and gives nobody up meanwhile.

**Cost.** Edges with no vote send a `Hello` about twice a second while they have no leader, so that they can tell if a voter still runs.

**Test.** `edges_with_no_vote_go_on_when_every_voter_is_lost`.
