# Overload that ends when its cause does

## The problem

In 400fe04 a console that heard nothing sent up to 20 complaints and 10 probes a second, and hung up on its edge after
7.6 s. That keeps promise 3 on a bad line. When a million consoles did it at once, the fleet never recovered.

The two needs conflict. Getting through a burst of 40 lost packets takes a hundred tries, and a crowd behind a
congested edge can afford about one packet in 4 s each. A console can't tell the two apart from silence alone.

## The model

The evidence comes from elsewhere: the loss that its channels show, and the edge, which knows whether one console is
silent or most. [The manual](../docs/internals/retries.md) has the rules. The budget sits below QUIC, because QUIC's own
retransmissions are most of the load.

A first reserve of 150 packets was refilled only by time (16115ef), and left 36.6 s of silence on bursty Wi-Fi. Answers now refill it.

## Choked edges: three guesses, then a count

`choked-edges` peaked at 11,587 packets a second upstream, against a bound of 6,000. Three guesses left it at 11,669, 11,644 and
11,005: that retransmissions go in pairs, that repeated keys earn answers, and that the edge's calls draw them.

The simulation then learned to count the backbone's packets by cause (28e69db), and gave 11,194. Counting each packet by the
state of its console's budget showed 967 *first* tries a second, where only 240 packets a second reached the edges. quinn adds old
acknowledgements to any packet that it sends, and each had reset the budget. A budget now resets only when a packet is acknowledged
for the first time. With that and [slower reports](reports.md) the lab's peak was 3,444.

## The outage: three designs

`outage-recovery` collapsed a minute before its cut. The count showed why. At 50 arrivals a second, trains took 6 Mbit/s of the
14, the search for a packet size 2.5, and handshakes 0.7, and only part of the trains was on any link's account. Once the link dropped
packets every line looked lossy, so every console had a reserve, and the edges offered 37 Mbit/s.

The first train had four packets, which can never build a queue that shows, so a second of eight always followed. Five are enough.
One try at the largest packet size replaced a search of four.

| Design | Complete, of 3,000 | Median | p99 |
|---|---|---|---|
| Measure overhead, pace handshakes, and shape only consoles that hold off (30061f1) | 0, with 96% of the bytes delivered | | |
| Also shape every packet on a tight link, give repair a fifth of it, and let channels race late repair (2044524) | 3,000 | 1.48 | 1.94 |
| **Also make fewer changes of channel below a tight link (7db10b7)** | 3,000 | 1.35 | 1.60 to 1.62 |

The first design recovered from the cut, and failed 90 s later. The cut leaves gaps in every console's segments, so toward the end the
crowd made 400 to 900 joins a second. Those and a handout of keys overfilled the link before it was measured, the loss called for more
repair than its 3% could carry, and complaints then took the room that would have cured them.

These variants of the second design ran in the simulation, which was within 0.05 of the lab.

| Least share of the link for repair | p99 when channels race late repair | When they don't |
|---|---|---|
| 3% | 2.55 | |
| 12% | 2.30 | 2.73 |
| 20% | 1.99 | 2.12 |

The bound of 1.5 is still missed. Twelve times the planner's search, half or twice the tolls on joins, and cheaper unicast for the last
blocks all left p99 between 1.58 and 1.61. On a link with room to spare, 200 consoles gave 1.46 and 1.61 after the same cut. So most of what
is left seems to be the wait for a gap to come round on a long segment, which would take another channel plan to shorten.

## What failed on the way

| Step | Result |
|---|---|
| Judge overload by the link's estimate, not its map | Homes that all lost a third got the link blamed and were told to hold off. 12 of 40 seeds broke promise 3 |
| Shape packets to the estimate of a link that has fallen to 2% | Refusals waited behind blocks: 16 of 24 seeds broke promise 3, against 4 of 16 |
| Tell the consoles below such a link to hold off | 25 of 32 |
| Only answer their probes with "full", which counts as a refusal | None of 32. Kept |

## Healthy members beside a crowd that falls back

In `overload`, 600 consoles turn to unicast at once. Each edge set its new demand against the others' old ones, and in the simulation
they sent 131 Mbit/s where there was room for about 88. The members who came first then backed off and had channels closed. Counting a
rise only once it has been told (d96c6bf) removed the overflow. Two guesses did not help: assuring members their whole even share of
the link, and pricing unicast as dear.

A surge also starts connections whose overhead is measured a second later. Leaving 15% of the link free while it lasts took the early
members' p99 from 1.43-1.45 to 1.40-1.41 (seed 7, three runs).

## Not built

Resumed TLS sessions need ticket keys that the fleet shares, as a console seldom returns to the same edge. Keeping connections for 80 s
removes the commonest handshake.
