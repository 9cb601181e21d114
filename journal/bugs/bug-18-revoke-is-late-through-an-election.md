# Bug 18: `revoke` and the lockout were late when the leader froze

**Found by** the tester of the record of clients' requests.

**How it showed.** With the leader frozen just before an epoch was due, `revoke` took 16 s where 15 are promised, and the lockout 25.8 s from the request.

**Cause.** There were two. The revocation and the overdue epoch both waited through the election, and the new leader committed the epoch first, since it waited for revocations only after an outage of over 2 s.
And a lead of 15 s with an epoch of 10 s left no time at all for the command to reach the log.

**Fix.** Before every epoch, the leader waits up to 2 s until no edge that is up has a revocation queued. So an election no longer counts towards the lockout. Keys are committed 14 s early, which leaves 1 s for the command to reach an edge.

**Tried and dropped.** A lead of 13 s. A console calls its key overdue at a fixed time before the switch, and that then comes too soon after the commit. In the simulation of edges that hear only half their members, the consoles sent 1.95 times their
usual packets, against a bound of 1.75, and 1.81 times with the key overdue at 7 s. A lead of 14 s gave 1.83, until the keys that are sent unasked were also moved 1 s later, which gave 1.72. The same move for a lead of 13 s would make the key overdue at 6 s, and leave too little of the [5 s and more](../early-keys.md) that a console needs to find another edge.

The tester's script freezes the leader by the old schedule, and so passed at once for the wrong reason. It was run again with the new schedule, and with freezes 0.05 to 0.4 s before the commit. In seven tries on cores with no idle time, `revoke` took at most 14.3 s and the lockout 24.1 s.
A second reader moved the script to the new schedule, with eight freezes and kills from 2.8 s before the commit to 0.1 s after it, and got at most 14.2 and 24.0 s.

**Cost.** A console whose edge dies calls its key overdue 7 s before the switch, where it had 8, and a member that does not report gets it 5.5 to 7.5 s early, where it had 6.5 to 8.5. Edges with no majority keep their channels for 14 to 24 s, where they had 15 to 25. An epoch may be committed 2 s late during a long list of revocations.

[Bug 420](bug-420-keys-came-under-10-s-early.md) later moved the commit to 14.6 s.

**Test.** `a_revocation_that_waits_through_an_election_precedes_the_epoch_that_does_too`.
