# Bug 3: a leader that had been cut off took in empty disks with no hold

**Found by** the tester of the core.

**How it showed.** The leader of three was cut off. The other two confirmed a revocation, lost their disks and came back. All three then served the revoked console.

**Cause.** A leader judged the disks once in each term, in the belief that a loss can only come with a new leader. A leader that is cut off keeps its term.

**Fix.** A disk can change only while its edge is away, so a judgement now records the session with each edge, and lapses when one connects anew. It is looked at *after* the quorum has answered,
since a restored edge can connect while the leader waits. Every read and every change goes through it.

**Weighed and dropped.** Forgetting the judgement after a time without a quorum misses a leader that was paused. Surveying at every new session lets a few edges on bad links keep the leader surveying, with
every read waiting. So the judgement also stands while enough of the edges that vouched are still in the same sessions.

**Cost.** None was seen.

**Tests.** `a_leader_that_was_cut_off_judges_the_disks_that_come_back` is the tester's case. It turned out to pass without this fix too, once a majority that restarts [drew a fence](bug-1-two-histories-share-entry-ids.md), which ends the term.
`it_does_so_even_if_its_term_goes_on` has no restart, and needs this fix.
