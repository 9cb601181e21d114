# Bug 15: with one slow disk, no leader was elected

**Found by** the tester of the core.

**How it showed.** With one follower's syncs at 0.6 s, the leader's death left the term climbing for 50 s with no leader.

**Cause.** A vote is synced by the candidate and then by the voter. It had to be back within 500 ms, and before anyone's next timeout of 300 to 600 ms. Nothing backed off.

**Fix.** An edge that has voted starts no election for twice the time that its own sync took, plus a pause that doubles with each term that fails, times a random 1 to 2. The first pause is shorter than raft's timeout, so ordinary elections are as before.
It is done by withholding pre-votes, which leaves the switch for elections to recovery alone.

A vote may now take 10 s. Recovery relied on the 500 ms: an edge that has forgotten its vote must find the election over when it surveys. Making every start wait 10 s was too dear. So a late vote counts only if every edge that was
connected when it was asked for still answers in the same session. Any restart then comes after the vote was cast, and its survey finds it.

**The rest.** A later tester gave one follower of three syncs of 3 s. A leader was elected, but no console was admitted for 27 s, which is longer than keys last. Raft's log showed why. The candidate went on sending pre-votes while it waited.
The slow edge granted one just as it had synced its vote, and the candidate began a new term and wasted that vote. It now sends no pre-vote to an edge whose vote it awaits.
Resting until every vote was in was rejected, since one hung disk would then delay the others' next try by 10 s. Six runs of the tester's script then had gaps of 7 to 11 s. An election takes three syncs.

**Cost.** After many failed elections, an edge may rest for up to 10 s before it tries again.

**Tests.** `a_candidate_wastes_no_vote_that_a_slow_disk_has_synced`, and `slow_disks_elect_a_leader`, with syncs of 0.3 to 1 s on one edge or all.
