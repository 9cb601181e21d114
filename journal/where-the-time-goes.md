# Where the time goes in the main job

`scenarios/extra/five-million.toml` is the target morning, and `scripts/where_time_goes.py` makes the tables here from a run of it.

## The questions for more machines

One machine holds about a hundredth of that crowd. With 10,000 consoles it showed only that the scenario plays.

1. **Can a real host of eight cores carry one edge with 208,000 consoles, and then 312,000, and can another hold 100,000 light and summary consoles?** An eighth of the morning, with three edges and one build, is the smallest run with those loads. It also shows how long hosts take to start, and so what the whole costs.
2. **Where does the time go when five million consoles are on 24 edges and a site is lost?** Nothing smaller has that many handshakes at once, or that much talk between edges.
3. The first eighth collapsed, partly as its hosts of edges also carried 2 Gbit/s of channels each. **Do the new passes and queue hold that crowd, with a quarter of those channels?** The same ten machines tell that, before the whole is paid for.

After that run, [the lab](lab-for-five-million.md), [admission](spare-time.md) and [the dealing of titles](whole-titles.md) were rebuilt. These questions come before the whole is run again.

4. **Do twins agree when the way between their hosts loses packets and a host freezes, and what does that way cost a sender's host?** Loopback has no tunnels. Three hosts, for edges, whole consoles and summaries, are the fewest that can tell.
5. **Can one edge on six cores hold 208,000 consoles, and then admit 104,000 at once?** That takes 30 GB and about 20 quiet cores, so it needs one machine of 32.
6. **Does an eighth of the new scenario keep every promise through the lost site, in a valid run?** Only hosts of eight cores show what the whole will meet.
7. **Do 250,000 whole consoles keep every promise?** One machine holds a seventh of them, and [the last such run](scale.md) was void.
8. The first run for question 6 was void, as relays' homes cost the edges far more than members. **Does it hold now that they report less, on twice as many hosts of crowds?** We leave out the sender's death, which in an eighth takes a third of the fleet where the whole loses a 24th.
9. Those edges were full at about 100,000 connections too. **Does everything else hold if edges are not short of CPU?** The same crowd has nine edges, and the sender's death again.
10. **Why did summary consoles wait at an edge's death, and what do edges and senders' hosts spend their time on?** A quiet machine did not show those waits, and a busy one can't tell. An eighth on six edges, with all five builds, is stopped 80 s after the site's loss.
11. **How few edges carry the crowd, once a member and the review of links are cheaper?** An eighth again, with all 100,000 links. Its answer sizes the whole, which is question 2 once more.
12. **Does a fleet of 72 edges start, with 100,000 links and 192 relays, and what does its own talk cost?** No fleet has had over 24, and a failed start of the whole costs 60 core-hours. Eight edges to a host and a fortieth of the crowd can tell.
13. **Six edges now recover from the site's loss. Can three, which stand for 24?** They have only the three smaller builds, which is about their share of the channels, and no sender's death.
14. **Three can't. Do 48 edges carry all five million to the end, and which promises hold?** That is the whole, once. Its hosts are timed first, so that the fastest get the edges and the slowest get the fewest consoles.

[The answers](#the-steps-after-the-rebuilding) are at the end, and those from question 10 on have [an entry of their own](the-morning-on-48-edges.md).

## The whole

This was one run on 65 virtual machines of eight cores: 24 for edges, one for 20 whole consoles, and 40 for 250,000 summary and 4,750,000 light consoles. It had the new passes and the old control of links and rates. It cost about 250 core-hours, of which 36 were lost to a first start that failed, since the fabric had addresses for only 4,194,304 lines.

**The fleet collapsed, and the run was void.** Hypervisors took 16% of all hosts' time. No byte was wrong, no nonce was reused, and no packet was opened after a lockout.

**How long it took.** It was stopped at 1,080 s, when 58% had finished. The limit is each console's arrival, and then the time that its line needs for the bare bytes that it lacked. By that count half could end by about 480 s, 90% by about 670 s and the last by 910 s. Headers add 6% to the time of each download.

| Phase, in seconds | Half | 90% | 99% | Last |
|---|---|---|---|---|
| Arrival | 240 | 432 | 475 | 480 |
| The limit, for wired homes | 486 | 678 | 788 | 910 |
| The end, for wired light consoles | 565 | Never | Never | Never |
| The end, for homes on relays and for summary consoles | Never | Never | Never | Never |
| From arrival to the first data, for the 70% that got any | 0.6 | 97 | 679 | 861 |
| The longest wait of a wired light console whose edge was killed | 10 | 77 | 147 | 860 |
| The same, for a home on a relay | 460 | 519 | 528 | 871 |

90% never finished, so the shares below are over the whole run. The eight hosts whose edges were killed at 400 s are in the means.

| Hosts | Computing | In the kernel | On disk | Stolen | Idle |
|---|---|---|---|---|---|
| Edges | 25% | 24% | 0% | 17% | 34% |
| Crowds | 36% | 10% | 0% | 16% | 39% |

| Threads on a host of one edge | Cores that ran | Threads that waited for a core |
|---|---|---|
| The edge's shards | 1.25, and 3.8 at most | 2.12 |
| Its channels, with their reads | 0.27 | 1.54 |
| Its history and its talk with other edges | 0.38 | 0.67 |
| The lab's switch, checker and player | 0.65 | 0.81 |
| The tunnels between the machines, which do the sending | 1.24 | 3.83 |

| Stretch above 1, of summary consoles that finished | The median | The slowest 1% |
|---|---|---|
| An unused line | 0.12 | 1.57 |
| Duplicates | 0.08 | 0.49 |
| Decoding, as the lab models it | 0.03 | 0.47 |
| Waiting to be served | 0.01 | 0.19 |
| Headers | 0.06 | 0.09 |
| Loss | 0.01 | 0.02 |
| Not accounted for | 0.08 | 0.14 |

Starting part-way inflates the duplicates and the decoding. Folders, disks, Wi-Fi and access links were not in the run.

**Why the last were last.** They waited for a place. The fleet gave 126 million refusals, and 1.9 million consoles were still being refused at the end. No edge passed 151,000 connections or 3.9 cores, where its limit was 330,000. The machines mostly waited, so it is how they coordinate that must change.

## The two eighths

Each had 625,000 consoles, all at once, on three edges, and cost 13 core-hours. Both were void.

| | Before the new passes | With them, and a quarter of the channels |
|---|---|---|
| Stolen from edges' hosts | 3% | 20% |
| The most connections at an edge | 240,000 | 198,000 |
| Refusals | 2.6 million | 3.5 million |
| The median longest wait of a relay's home whose edge was killed | 33 s | 40 s |

The second showed the collapse of the whole beforehand. We ran the whole all the same, for its table.

## What stands in the way

These causes were read from the logs and the code. The first two were [later confirmed and removed](spare-time.md), and the third and fifth were traced there to other things.

1. **Strain is all or nothing.** A shard whose datagrams wait is *strained*, and turns every newcomer away for many seconds. It does so when it merely waits for a core, or when the lab's switch is late. Shards give way to the edge's other threads, and here they ran for less time than they waited. Admission should follow the CPU that is spare.
2. **Relays lose their leases at such edges.** They logged that no edge answered, or that it had closed their connection. A pass then brings no ticket, which would explain why the new passes did not help those homes. A relay's reports should come before any console.
3. **Refusing is dear.** In the first eighth, shards rose from about 2 cores to 5 as the refusals grew.
4. **Channels hop.** An edge that stutters gives all its channels to another, which then does the same. The longest gap in a channel was 4.9 s, and 4% of consoles lost their channel.
5. **Lockout reached 25.9 s,** where the design's bound is 25 and the promise is 30. That was not traced.
6. **The lab takes too much of an edge's host.** Its switch and the tunnels took more cores than the edge's shards. A valid run needs them apart, or larger machines.

One machine of 32 cores with one edge and 200,000 light consoles can show the first three, so that comes before another large run.

## The steps after the rebuilding

Each was run once, in a release build without link-time optimisation. Question 4 is answered [with the lab](lab-for-five-million.md#twins-between-hosts).

### A surviving edge (question 5)

`surviving-edge.toml` ran on one machine of 32 cores, which lost 8% of its time on average and 47% at the worst. **The edge holds 312,000, but the arrival of 104,000 at once made the run void.**

| While | The edge's shards | The lab's crowd | Consoles |
|---|---|---|---|
| 208,000 arrived over 100 s | Up to 2.7 cores | 7.7 cores | 99% had data within 0.4 s |
| 104,000 arrived in a second | Up to 4.8 | 27, and 9.7 s behind | Half had data after 58 s, and the last after 77 s. **Those already there waited a median 20 s for a block** |
| 312,000 were members | 2.4, or 7.7 µs a second each, and 6.7 GB | 6.5 | |

A second run, in which the 208,000 arrived over 45 s, fell into the same state before the 104,000 came. The edge was then offered 430,000 packets a second.

Which of the two fell behind first is not known. An edge with no members [takes 104,000 in 13 s](cost-of-an-arrival.md), and the lab has a loop of its own: a light console in trouble costs it three to four times as much as a calm one, and a late console looks deaf to its edge. But whole consoles waited too, with their keys in hand. We suspect that their links were taken for jammed, as one is once a third of its consoles are deaf. The next run should have the crowd on other hosts, and read the links' status.

### The first eighth (question 6)

It had three hosts of edges, two of whole consoles and five of crowds, and cost about 15 core-hours. **It was void, and we stopped it at 484 s.** Edges' hosts lost 8% of their time, and crowds' hosts 18%.

Admission no longer collapsed on idle cores: half of those admitted had data in 0.3 s, and 90% in 3.5 s. But edges were really full at 110,000 to 130,000 connections, where each cost a shard 22 to 30 µs a second. From the sender's death at 290 s almost no newcomer got in, and a third of the crowd never had data. The longest gap in a channel was 2.0 s.

| Cause | Change |
|---|---|
| A relay's home sent seven times a member's packets | It reports with its requests for tickets |
| A late switch dated datagrams back, so that an edge thought itself swamped | By 10 ms at most |
| Relays' lines took the places of whole consoles, and one of their hosts was idle | They are dealt apart |
| Crowds' hosts had no CPU to spare | `lab_kit.py` gives twice as many |

### The second eighth (question 8)

It had ten hosts of crowds and no sender's death, and cost about 17 core-hours. **The lab was sound, and the fleet collapsed at 283 s.** We stopped it at 340 s, which made it void.

The fabric was at most 0.42 s behind, no whole console lost a packet to it, and the longest gap in a channel was 0.16 s. Of the light consoles that got in, 99% had data within 2.1 to 3.3 s. A console now sent 0.14 reports a second, but still cost a shard 22 to 29 µs. The profile is flat: QUIC has 18%, the kernel 16%, links 13% and sessions 10%.

| At, s | The edge of 145,000: its shards ran | They waited for a core | Its transmitters |
|---|---|---|---|
| 275 | 2.9 cores | 0.7 | 0.0 |
| 296 | 2.1 | 4.5 | 1.2 |
| 307 | 1.4 | 4.6 | 1.5 |

A hypervisor took a fifth of another edge's host, and the fullest edge was given channels. Its shards give way to the transmitters, and to the lab's switch and checker, which take 1.7 cores of a sender's host. At 330 s all three edges dropped 66,000 to 91,000 datagrams a second, each had about 65,000 holders of passes, and no newcomer had got in since 300 s. Yet each host was a fifth idle, which we can't explain.

So **24 hosts of eight cores will not carry five million.** Three things would help, and none was tried: dealing titles by the CPU that an edge has to spare, checking only a sample of a large run's packets, and a cheaper member.

### The eighth on nine edges (question 9)

It had 625,012 consoles, four titles of up to 7 GB, five shards an edge and all the failures, and cost 50 core-hours on 20 hosts. It was made before `lossy-ps4` and the bounds on twins and on whole consoles' waits were put back, and before rate control stopped taking random loss for a rival behind a policer.

**Every console that was not revoked completed, and the fleet rode out the lost site. But the run is void:** four members had no key at a switch, and every host of consoles had time stolen, 9% on average.

| Measure | Result | Goal |
|---|---|---|
| Wrong bytes, reused nonces, packets opened after a lockout | 0 | 0 |
| Longest silence, and lockout | 8.1 s, 19.7 s | 10, 30 |
| No key at a switch | **4**, not traced | 0 |
| Lost their channel | 0.024% | 0.1% |
| Longest gap in a channel | 0.48 s | 1 s |
| Twins' worst crowd, of 13 pairs in all | 0.026, with the summaries the faster | 0.03 |
| Whole consoles' drops, and the fabric's worst lag | 0, 1.4 s | |
| p99 over the fluid bound: wired, and on relays | 1.12 to 1.147, and 1.07 | 1.15 |
| The same on Wi-Fi | **1.25 to 1.28** | 1.15 |
| The worst whole console over its bound: SATA, NVMe, NVMe on Wi-Fi | 1.13, **1.17, 1.33** | 1.15 |
| Longest wait of a light console whose edge was killed: p99, worst | 1.0 to 1.1 s, **14 s** | 3 s |
| The same for summary consoles | **7 to 12 s, 31 s** | 3 s |
| From arrival to first data: median, p99, worst | 0.3, **8 and 41 s** | 3 s |

The slowest 1% left 0.35 of their lines unused, and had 0.085 of duplicates.

Light consoles rode out their edge's death and summary consoles did not, though both have passes. That was not traced. Just after the loss, two senders said that they were short of CPU, and one had no consoles left.
Whole consoles on slow disks waited up to 38 s for a block, which may be their read-back, so the scenario's bound on that needs a second look.

The thread that reviews links took 0.3 to 0.8 cores of each edge for 12,500 links. **The whole has eight times as many,** and no run has had them.

**What the whole needs.** At this density it is 72 hosts of edges and 84 others, or about 400 core-hours, and stolen time would probably void it at the first missed promise. Before that, make a console cheaper and trace the four keys, the summaries' waits and the links' thread.

### Whole consoles by the thousand (question 7)

We ran only one host's share of `fleet-250k.toml`, on 32 cores. Its 9,261 consoles took 0.82 ms a second each, and with the fabric 8 to 9 cores. So the 27 hosts of eight cores that it had before can't give a valid run. It needs about 54, and [that run](scale.md#the-same-on-twice-the-hosts) was void too.
