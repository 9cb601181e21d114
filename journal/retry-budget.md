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

## The outage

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

Twelve times the planner's search, half or twice the tolls on joins, and cheaper unicast for the last blocks all left p99 between 1.58
and 1.61. We blamed the wait for a gap to come round, and were wrong: 300 consoles on the same link reach 1.41 after the same cut.

### Where the slowest consoles' time went

Later work on acknowledgements and rate control brought p99 to 1.52 (seed 5) and 1.57 (seed 11). The cut itself is 0.11 of that, and headers
0.08. The logs of the slowest 60 consoles showed five causes. Four were cured.

| Cause | Cure |
|---|---|
| Holding off, a console could ask for new channels but not give old ones back, and was thrown off all of them as a hoarder | The limit is doubled while it holds off |
| After a missed block the planner acted on a greedy schedule for 2 s, and the link carried joins that the search then undid | On a tight link it searches at once |
| Unicast went in turns of two symbols, so in a long queue one last block took 18 s | On a tight link a turn finishes the block |
| The link's queue was taken for a slow leave, and the train that would disprove it was refused for up to 30 s | On a tight link only loss counts |
| One newcomer in a hundred got no first train, guessed its line, and overfilled it every half minute | None: see below |

These are lab runs of seed 11, one each, so a difference of 0.02 may be chance.

| Build | p99 |
|---|---|
| Before (353edfa) | 1.570 |
| The first three cures, and no repair of a broken block that lies next to a gap | 1.496 |
| That, with no further joins while three await an answer, and a toll on channels not yet asked for | 1.508, and one console did not finish |
| **The four cures** | 1.479, and 1.490 with other later changes (ef09595) |
| That, with no such repair, and last blocks bought at 30 to 1 though unicast is dear | 1.468 |

The rows that are not kept were never committed. The fifth gains too little to risk the crowd of `implosion` buying its last blocks
together. The second and third cures were first made for every link. There the turns left a narrow link 60% idle in one test, and the search put
one seed of the hostile members' test over its limit, for a reason that was not traced.

A simulation of 3,000 consoles takes 8 minutes, so we tried one with a quarter to a sixth of the crowd and of the link's spare room.
It matched the median, but not the tail: with six edges one train filled an edge's share of the link, and with one or two nothing went wrong.

### The cliff

Letting first trains take a third of the link, not a quarter, gave 1.499 and 1.487 (seeds 5 and 12), against 1.477 and 1.491, and was dropped.
Taking leaves for fast from the start on a tight link was tried on top of it, and both runs collapsed: a quarter to two fifths of the consoles did not finish,
and thousands were on a channel without its key. We blamed that change and dropped it. Then ef09595, which has neither, collapsed on seed 12.

The second guess was companions, which consoles took for the link's own loss: multicast grew from 7.8 to 9.4 Mbit/s. Below a tight link a first companion now needs
ten bad periods. On the build with the two dropped changes, that kept multicast at 7.9 and left 29 consoles unfinished in place of 1,226, but the run still broke a promise.

The edges' logs then showed that the trouble began at 54 s, before the cut. A handout of keys fills a tight link to 94%, and newcomers' first trains went on top
of that without a booking. The link dropped packets and was blamed. First trains are now booked like other packets, though they still leave at once. In the first 68 s
of seed 12, the link then dropped 82 packets in place of 2,604. Whole runs of seeds 5, 11 and 12 gave 1.473, 1.485 and 1.480 (0217e34).

That removes the trigger and not the cliff. A tight link that is wrongly blamed while a crowd arrives did not recover in those runs, and why it did not is not understood.

The margin is thin. With 12% less link, that small simulation gave 1.64 to 2.0 with or without the cures. After the cut, 3,000 consoles ask
for their keys afresh, which takes the link up to 10 s. Keeping a console's grants through an outage would save most of that, and was not built.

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

## Key passes and doubted lines raised the peak after an outage

Five changes to retries were merged within an hour, each tested on the simulation alone. On 0a958b88, `choked-edges` still held, with a p99 of 1.155. `outage-recovery` kept every promise and had a p99 of 1.292,
but missed its bound of 7,500 upstream packets a second. These are single runs, cut off 10 to 20 s after the link returned, several at a time on 32 cores.

| Build | Peak |
|---|---|
| f018c505, before those changes | 4,578 |
| 0a958b88, run to its end | 8,096 |
| Without the quicker probes just before a silence of 10 s | 8,417 |
| Without doubting a line for its first 13,000 packets | 7,292 |
| Without key passes | 6,828 |
| Without either of the last two | 5,094 |
| With no pass shown while neither blocks nor answers come | 7,890 and 8,169 |
| The same, stopped before the link returned | 1,344 |

We had guessed at the probes, and then at passes that are sent into the cut. Both guesses were wrong: the peak comes when the link returns. The doubt was added so that a gentler start would keep
the silences that the old overshoot had happened to prevent, and this scenario's whole title is under 13,000 packets.

### One question for each console

A tenth of the scenario, in the simulation, counted that second by cause. The peak depends on where in a key epoch the link returns. A console in the worst place sent two probes, one or two passes and half a repeat,
each on its own timer. These are packets from each of 300 consoles, for cuts of 15 s that start at three times. The first row had the changes together.

| Change | 29 s | 31 s | 33 s |
|---|---|---|---|
| Before | 3.45 | 4.08 | 3.86 |
| A spent reserve ends the doubt of an untried line. A pass takes a probe's turn, since every edge now answers one, and its answer puts off the next probe | 2.42 | 2.80 | 2.06 |
| **And the first answer to a probe puts off the pass, and the first edge to say that it is full is believed** | 1.73 | 1.89 | 1.77 |

The floor is about 1.5: one question, and the connection's own repeat. `a_crowd_sends_no_burst_when_its_link_returns` keeps this. The lab's run, cut off at 95 s on four busy cores, peaked at 5,814.

Two things were seen and left. With only 25 consoles an edge, the edges answered as open and sent unicast to those whose keys had run out. That second had 3.8 packets each, against 4.9 before, most of them on connections.
And consoles on untried lines send up to 25 a second *into* the cut, as they spend their reserves. The lab does not count those. A line of 25 Mbit/s is tried after 5 s.

## Untried lines doubled the peak at choked edges

44384a4e and c8ee86aa ran in turn on 32 quiet cores, three times each. The peak of `choked-edges` went from between 2,469 and 2,880 packets a second to 5,450, 5,508 and 6,034. The last passed the bound of 6,000.

We guessed at key passes again, and were wrong again. A count of every console's packets found under ten passes in the whole fault. The peak came 2 s into it, before any edge had said that it was congested, and was all QUIC's repeats.
A line of 600 kbit/s stays untried for the whole download, so every console spent its reserve.

Channel packets that still arrive would show any loss. So an untried line is now doubted only while channels do not serve its console.

| Measure | Before | After |
|---|---|---|
| A console's packets in the worst second of the simulation's `choked`, over three seeds | 2.81 | 2.04 |
| The same in `death-under-loss`, and its share by unicast | 6.28, 0.75% | 6.79, 1.02% |
| Seeds of `deaths` that fail, of 90 | 2 | 2 |
| The peak of `choked-edges`, in one run each on five cores | 5,119, as consoles counted it | 4,380, beside a build |

So the peak is lower, but we have not shown it back at 0.4's. `outage-recovery` exited 0, with a peak of 4,528 and a p99 of 1.307.
An earlier run of `choked-edges` with the change exited 1, with a silence of 44 s and a peak of 11,517. It ran at the lowest priority beside two test suites, and its median console waited 70 s for a first block.
