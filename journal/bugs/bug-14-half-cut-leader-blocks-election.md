# Bug 14: a leader that kept one path stopped a connected majority from electing another

**Found by** the tester of the core, in a fleet of four, and by the tester of the record of clients' requests, in a fleet of five with one edge down.

**How it showed.** Every edge said `no quorum` for as long as the cut lasted, though three of them all reached each other.

**Cause.** A leader with no quorum went on sending heartbeats, and the one follower that heard them refused every other edge its vote.

**Fix.** A leader sends nothing while pings show that it can't reach a majority. One that reaches a majority but has no answer from it for 8 s is silent for 3 s, and then tries again.

**Weighed on paper and dropped.** openraft's `quorum_loss_probe_interval` does the same once a leader has had no answer for 600 ms, which can't be set apart from the election timeout. A new leader whose followers take 600 ms to sync its vote
would be silenced before its first answer, which is [bug 15](bug-15-slow-disk-blocks-election.md) again. Pings don't wait for disks.

**Cost.** None was seen.

**Test.** `a_leader_that_keeps_one_follower_lets_it_vote`.

**A lead that was left alone.** An edge that reaches a majority, but not its leader, says `no quorum` until that path is back. By our reading that breaks no promise: it gets no entries, so it must not serve, and its refusal sends consoles to the majority that does.
