# Fleet time, and the order of epochs and revocations

## The problem

Edges must switch keys together and stop when their lease ends, with no wall clock to trust.

## Anchors

A follower asks the leader for a quorum read and the time. The leader says how long it held the question, so the
wait for the quorum adds no error, and only the network's round trip does. A reading replaces the anchor if it is
tighter, allowing for drift, or if the two can't both be right. 24 edges agree within 1.4 ms, and 7 ms on saturated cores.

At first any reading could set the first anchor. Under a load average of 400, two tests found edges over
100 ms apart. A first anchor now needs a round trip under 10 ms, a limit that grows by half with each miss.

## When to skip

The design has a leader that can't bound the downtime skip every committed epoch. Taken literally, that includes an
edge that restarts and wins the next election while the others still know the time. Time would jump by up to 19 s, and
every member would lose its key. So the leader first asks the others. Without that step,
`a_leader_that_has_just_restarted_takes_the_time_from_the_others` sees the jump.

A skip names a new era in the log, and an anchor counts only in its own era. Otherwise an edge that sat out the
outage in a partition would read the new epochs by the old clock.

## Revocations go first

Lead and epoch add up to 19 s, which bounds a lockout only if the revocation reaches the log before the next
epoch. After an outage it does not: the leader has an epoch overdue and commits it at once, while the edge that holds
the revocation is still reconnecting. The console would get a key up to 20 s after the outage ends. The test
`with_no_quorum_leases_end_and_a_revocation_precedes_the_next_epoch` fails that way without the fix.

An edge keeps a revocation queued after its caller has timed out, and a leader whose epoch is over 2 s late waits
0.4 s, two rounds of dialling. That alone [failed on a loaded machine](flaky-tests.md), so it then asks every voter
whether it has revocations queued, for up to 1 s more. An ordinary election costs nothing. A revocation that no running edge has heard by
then still lands after that first epoch, which is why the operator's client sends it to every edge and keeps dialling.

Calls that overlap share an entry: the test revokes 22,000 consoles in 2,001 calls with under 100 entries.
