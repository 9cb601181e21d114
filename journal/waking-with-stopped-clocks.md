# Waking with stopped clocks

A hypervisor can stop every clock of a machine. If that machine woke cut off from the fleet, 0.4 sent under its old keys for up to 25 s, and consoles that were revoked long before could read those packets.

Such a machine can't tell that it was paused. All that it sees is that the others have fallen silent, which is also what the last edge of a failing fleet sees. So any bound for the one is a bound for the other.

| Rule for using the fleet's time | Result |
|---|---|
| Until the last key ends (0.4) | Up to 25 s of old keys. Channels outlast the loss of a quorum by 15 to 25 s |
| For 2 s after a quorum read | The bound holds, but an election of over 2 s stops every channel in the fleet |
| Or after any one edge's datagram agrees | Built first. Two edges on one host are paused together, and would bear each other out |
| **Or after most voters' datagrams agree** | Chosen. It needs no leader, so elections stop no channel |

The price is that channels stop 2 s after a quorum is lost. Admissions and unicast already did. A fleet that gets its quorum back within 15 s used to keep its channels flowing, and now has a gap.

The bound can't hold for machines that are a quorum by themselves, such as a fleet's only edge: nothing that they can see differs from no pause at all. Asking the archive for the time would show it,
but then keys would stop whenever the archive did. `only_the_check_of_its_time_stops_an_edge_that_wakes_cut_off` shows the old behaviour with the rule broken, and the bound with it kept.

## Three ways in which a wrong time lasted

Three of 100,000 seeds used a key for too long. The trace now prints each change of an edge's offset, which showed each cause at once. The checker was right in all three. In each, the fleet as a whole went on with a late time,
so every key that it held then was used for that much longer: by 2.4 s, 1.7 s and up to 19 s.

| Seed | Cause | Rule now |
|---|---|---|
| 914030488 | One edge's clocks stopped while it was cut off. Much later the two others lost their time, and the new leader took that edge's. It had counted itself toward the quorum, although it had no time | Only edges that have a time count. A leader that is elected with a lapsed time asks too, since the stale edge could as well have won |
| 914035120 | A leader that was asking for the time was frozen for 3.4 s. It took the middle of that round trip, and then called its anchor exact | A reading that may be off by over 0.4 s sets no clock |
| 914059994 | Three edges with no time read it from a leader in the 100 ms before that noticed its suspension. Their datagrams then agreed with each other, which passed for a quorum's word | Datagrams show only a time that a second reading or a quorum has confirmed |
| Found by reading | A datagram bore out any clock that it was not ahead of, so an edge that woke from a longer pause renewed a stale edge's keys for a second | A time that is over 1.3 s behind bears nothing out |

Each has a script at the end of `faults/clocks.rs`, which fails on the code before. Reading also showed that a follower's first reading in a new era counted as confirmed by its readings in the last,
and that a second answer counted by when it came and not by when it was asked for. Both are mended, and have tests in `clock.rs`.

| Option | Why not |
|---|---|
| Drop a time as soon as it lapses | Every loss of the quorum for 2 s would start an era, and all consoles would need keys at once |
| Have every new leader ask for the time | That takes 0.3 to 0.45 s, which an election does not have to spare within the 2 s for which edges stay current |
| Read every 50 ms until the time is confirmed | Tried. It confirms up to 0.2 s sooner, which is worth little. It also moved later cold starts in the consoles' simulation by some milliseconds, and recovery seed 5345 then failed for a reason of the console's own: it took a squeeze of the backbone for a cap in its home |
| Let a follower judge a first reading by how long its group has existed | It holds only with a near archive, and only for a group's first era |

It costs two things. A leader whose clock jumps while it has a bare quorum now starts an era, where it took its follower's word. And if the leader dies within 0.45 s of its followers' first reading, they have a gap of about a second,
since that is the very case of 914059994. Three older tests killed the leader as soon as the fleet was ready, and failed. An edge is now ready only once its time is confirmed, which is also what a rolling restart should wait for. Those tests are unchanged.

## A leader among edges with no time

Those fixes left one way open, which no seed could show. The simulation gave a machine a hardware clock whenever it woke among edges that had lost the time, and called that a stated limit, but the manual stated no such thing.
If a whole fleet was paused for under 10 s and every clock showed it but the leader's, the others dropped their time and took the leader's, for good. A script showed it at once.

A read is now answered only by a round in which a quorum had a time near the leader's. Otherwise the leader asks for the time, and starts an era after 1 s. That part of the simulation's excuse is gone, so the seeds are stricter.

| Step | Result |
|---|---|
| Take the leader's word until a quorum has a new era's time | One of 20,000 seeds of clock faults failed: the leader's clocks stopped in the 50 ms before its follower's first read |
| Count a time that came from one reading | Two misled edges and one whose clocks had stopped would bear each other out. Argued, and the script for 914059994 now plays it |
| **Each follower counts from when it hears of an era** | Chosen. The era began no later, so that count is a floor, which shows a leader that is behind |

A second edge then got its vote before its time was confirmed, which started an era in a healthy fleet. A vote now waits for that. The cost is an era, and so a short gap and new keys, whenever an edge that the quorum needs loses its time, as either edge of two does.

The limit that stays is the manual's: voters that make a quorum and were all paused can bear each other out.

To search faster, runs of 2 to 5 edges drew only stopped clocks, suspensions and three other faults. On the code before all these fixes, 2 of 10,000 such runs used a key too long, where 3 of 100,000 ordinary ones did.
