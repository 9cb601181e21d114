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

## A pause that the boot clock misses

QEMU puts a guest's clocks back after a pause. A sender that was stopped for 12 s, with that time hidden from it, woke up and sent under an
expired key, and said for a second that it was serving.

| Option, weighed on paper | Why or why not |
|---|---|
| Send only within a moment of hearing a peer | "A moment" is measured by the clock that stood still |
| Watch the wall clock for a step | Not enough alone: the hypervisor stops that too, and it is put right seconds later or never. It is watched as well, since that costs nothing |
| Move the anchor forward to any peer's time | The datagrams that wait in the socket cover only the start of the pause, since the peers' congestion windows fill. And one fast clock would drag the whole fleet |
| Void the anchor when two peers are ahead | Kept. It costs 16 bytes in each datagram. It does nothing for an edge that wakes cut off |
| Void the anchor when the hardware clock jumps | Kept too. A false alarm costs one question to the leader |

The first belief was that nothing on the machine could show such a pause. That was wrong. A Linux guest under QEMU was stopped from its monitor: between
two readings its boot and wall clocks moved 1 s, and its hardware clock 13 s.

Neither sign closes the gap between waking and looking, and `docs/internals/fleet.md` says so. The tests set an anchor back by 12 s, or move a stand-in for the hardware
clock. One try with a whole fleet in an emulated guest was too slow to show anything, so a real edge has not been seen through a real pause.

## Two wall clocks that disagree

With three edges, one down and one two days ahead, the median of two was "whichever is my own", so the wrong edge broke an embargo and refused good
tokens. Two clocks can't outvote each other, which leaves a choice of which error to make. Being late is the lesser harm, so the earlier one counts.
Forgetting a silent edge after 60 s threw away the one reading that settles the dispute. It is now carried forward for as long as the edge is a member.
Its drift does not matter, as the median of three never lies outside the two live clocks.

Taking the latest time that a majority of all voters have passed is safer against two fast clocks. It was set aside because, with 4 edges and one never
heard, a single slow clock then decides for all. An edge also does not serve until it has heard one other clock, since its own might be the wrong one.
