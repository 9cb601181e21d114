# Bug 322: a leader that could call the others, but not be called, stopped the fleet

**Found by** the tester of the core.

**How it showed.** The leader's host got another address, or its port dropped packets of over 400 bytes. All three edges said `no quorum` for good, though two of them reached each other.

**Cause.** A leader [gave way](bug-14-half-cut-leader-blocks-election.md) only if its heartbeats went unanswered. Those are small, and use the leader's own connections. Followers' reads and changes use theirs.

**Fix.** A leader also gives way if a majority have not asked it for a read in 8 s, or if it has entries and has committed none in that time.

**Cost.** Such a fault still stops the fleet for about 10 s.

**Test.** `a_leader_that_can_call_but_not_be_called_gives_way`. `a_leader_whose_large_packets_are_lost_gives_way` covers the small packets. It also passes without the rule about entries, so no test is known to need that.

**What the tester of the fix found.** One stall of all disks for 11 s deposed the leader, and no edge served for 12 to 14 s. A leader that commits nothing now asks a question that fills a packet and needs no disk, and stays if a majority answer.
The test is `a_leader_stays_while_all_disks_stall`.
