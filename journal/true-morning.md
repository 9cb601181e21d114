# The morning at its true size

`scenarios/extra/true-morning.toml` has 2,000,000 consoles of a 48 GB title, nearly all of them [summary consoles](summary-consoles.md). Each row here is one run.

## One machine's share

`true-morning-share.toml` has 62,500 consoles. It was played at 8870e32c on 32 cores, beside builds that we believed to be at idle priority.
They were not: Linux shares the CPU evenly between login groups before it looks at priorities. The hypervisor also stole up to 38%. The run was void, and collapsed twice.

| When | What happened | Our reading |
|---|---|---|
| 271 to 480 s | The senders stuttered, 47,000 consoles sent 211,000 packets in a second, and their breakers tripped. The link was then called jammed, and released, about every 17 s | A console that starts takes about 90 turns, and a calm one under 2 a second. When all start together their host falls behind, which trips them again |
| From 723 s | The same beginning. Upstream then stayed at 300,000 packets a second, and nothing came down for 8 minutes | The switch took all of its consoles' packets in each round, but only 128 frames from the edges. So rounds grew without limit, and the edges were never heard |

We first feared that the cycle was the product's. Three smaller runs did not bring it back, which points to the lab but does not prove it.

| Consoles | Fault | The channel was back at full rate |
|---|---|---|
| 20,000 | Their link is cut for 4 s | Within 2 s |
| 6,000 | The fabric is stopped for 1.2 s, five times | 15 s after the last |
| 6,000 | Their link falls to 0.3% for 8 s | 21 s after it returned |

A summary console's time goes to cache misses: the first touch of any of its parts is a peak in the profile. In the share, one cost 150 µs a second.
With `GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864`, and 6,000 on each thread in place of 2,000, it cost 120 µs while the crowd arrived and 75 µs after.
The two changes were not tried apart. Three cores of their own then took 18,000 through all three failures, with no wait over 3.1 s.

## The question for more machines

At 6,000 a core, the whole needs 40 hosts of summaries, which one machine can't stand in for. On loopback, carrying packets between hosts is nearly free.
In the whole, each host of edges serves 170,000 consoles or more, sends them 1 to 2 Gbit/s of hash lists, and takes its channels through 32 regions.

**Can a real host of eight cores do that, and does a real host of summaries hold 50,000?** An eighth of the morning on eight machines is the smallest run with about those loads:
two hosts of edges, one of whole consoles and five of summaries. It costs a seventh of the whole, and decides how many machines that needs.

## An eighth

This was 250,000 consoles and six edges at 26def128, with a backbone of 9 Gbit/s. Two of the six edges were killed. It cost 35 core-hours, and exited 3.

| Measure | Result | Goal |
|---|---|---|
| Complete, of those not revoked | All 249,775 | All |
| Stretch: median, p99, worst | 1.222, **1.343**, 1.876 | p99 of 1.2 |
| Longest silence | 9.0 s | 10 s |
| Lost their channel for want of a key | 1 | 250 |
| By unicast | 0.005% | 0.1% |
| Longest lockout | 18.4 s | 30 s |
| Twins' worst crowd | **0.056**, with the summaries the faster | 0.03 |

The machines were not steady: their hypervisors stole 10 to 45% at the worst, and all five hosts of summaries ran out of CPU at times. From 800 to 880 s the whole crowd was disturbed, with four times its usual packets upstream.
One host of edges fell 2.4 s behind in the run. Its switch is one thread, and was 73% busy with four channels. We take that for the cause, but the records don't say when a host lagged.

Ten thousand consoles on one machine, with the same failures, gave 1.135 and 1.235. That run was void, as its host once fell 24 s behind. Both runs show the same things.

- **The slowest lines are the tail.** On lines of 25 to 50 Mbit/s, duplicates cost 30 to 120 s, or 4 to 14%. Such a console starts with a twentieth of each generation to go, and each change of layers leaves its generations a little more uneven.
  The last of them then sets the time. A larger top-up by unicast would shorten that, and has not been tried. In a whole download of four hours the same seconds would hardly count, but a resumed one has them too.
- **Hash lists are most of the unicast,** at 1.5 MB each. They peaked at 5.5 Gbit/s, so the whole would want 44. A host of edges carried 2.7, so twelve carry about 40 with the channels, and the scenario's backbone is now that in place of 20.
- **Parts make the channels 6 Gbit/s,** where the first channel alone is 1.

## The question for the whole

The eighth had six edges, so no console was invited to a home edge, and no region had over 8,000. **Do 24 real edges admit and key 2,000,000 at once, and keep them through the three failures?**
Nothing smaller has that many connections or that much talk between edges. The p99 is already known to miss, so the first attempt stops at 8 minutes, just after the killed edges are back.
It takes 12 hosts of edges, 2 of whole consoles and 48 of summaries, and costs a third of a run to the end.

## The whole, for eight minutes

This was 0d985fd7 on 62 machines, for 88 core-hours. **The run was void.** One host fell 7.1 s behind, and 46 of the 50 hosts of consoles had over 10% of their time stolen, up to 72%. Every host of summaries ran out of CPU.

| Measure | Result | Goal |
|---|---|---|
| At once; members | 2,000,000; 1,999,974 | 2,000,000 |
| Longest silence | **19.1 s** | 10 s |
| Lost their channel for want of a key | **0.114%** | 0.1% |
| Members with no key at a switch | **2,206** | 0 |
| Longest lockout, of 1,800 revoked | 19.0 s, and none opened a packet after it | 30 s |
| Longest gap in a channel | 1.5 s | |
| Refused when the run was stopped | **23,953** | 0 |
| The busiest edge | 3.4 cores, 2.8 GB, and its limit of 130,000 connections | |

The fleet admitted everyone as fast as they came, 5,600 a second. But the crowd was calm only for the first 90 s, with 500,000 consoles. From then on it sent two to four times its usual packets upstream,
and unicast fell from 12 Gbit/s to about 1.5. After the kills the channel carried 0.5 to 0.7 Gbit/s in place of 1, and no console had finished at 480 s. None of that has been traced.

## What to do before the next attempt

1. **Find what a crowd sends when its sender is late.** All three large runs show the same rise upstream, and in the first it came as the senders stuttered. Late tallies may be a cause that only the lab has, since a line that has passed a slice never sees it.
   Stopping the fabric's process for a moment brings the rise back with 6,000 consoles on one machine.
2. **Find why edges were full** when the mean was 83,000. Home edges are chosen by a hash, and 32 regions may be too few to spread evenly. In the eighth, edges that came back also stayed empty.
3. **Give summaries more room.** 42,000 on eight such cores is too many once anything disturbs them. Have the records say when a host lagged.

## The storm was the lab's

The records of the whole show its start. At 98 s unicast rose, at 99 and 100 s the channel dipped, and at 100 s the crowd sent 994,000 packets in place of 140,000.
The sender shared its host with another edge, and that host's one switch thread was 61% busy before. It fell up to 1.4 s behind in the run.

We counted what consoles send, by kind, first in the simulation and then in the lab.

| Fault, with 40 simulated consoles | Packets up in the worst 2 s, where a calm run has up to 30 |
|---|---|
| The sender is frozen for 150, 400 or 800 ms again and again, or once for 2 s | 35 to 38. A standby takes over, and only the sender's own consoles move |
| Multicast is blocked for 0.3 or 0.8 s, or for 0.2 s in every 0.5 | 35 to 40 |
| Multicast is blocked for 2 s | 607, as all turn to unicast after 1.6 s. That is meant, and edges ration it. It was not tried on a crowd |

So a late sender was not the cause. In the lab, 2,000 summary consoles and three edges ran as four hosts on four cores. The sender's host had its fabric stopped for 0.3 s fifteen times, and then for 1.2 s three times.
Each row is one run.

| Build | Most packets in 4 s, over the usual | Longest wait | What consoles did |
|---|---|---|---|
| Before | 4.9 | 9.6 s | All drained. 205 breakers tripped, and the backbone was crowded until the run ended |
| Lines wait for late tallies, which count as of when they were due | 1.8 | 2.0 s | Most still drained, and half took the queue for another download's |
| And the wait behind a bunch is not counted either | 1.5 | 1.8 s | No more changed their rates than usual |

The lab had three faults.

- **A line that had passed a slice never saw its tallies.** Reports now say how far they are complete, lines wait there, and the console is told that this is no silence. A larger fixed allowance was set aside on paper, as it delays every new layer as much.
- **A switch that was behind bunched packets.** It reads unicast from other sockets, so the links' clocks ran ahead of the channel. That looked just like a queue. Reading all sockets in time order was set aside on paper, since it makes all of that host's unicast late too.
- **Below a crowded link, a summary console never probed again.** Its turns are 0.8 s apart, and rate control took any gap over 0.6 s for trouble that had just ended.

The reaction of consoles and edges was right for what they were shown, but it loaded the switch further. In the eighth, even whole consoles left about an eighth of their time unused and made 400 to 1,200 joins and leaves.
We put that down to the same cause, as the mended run below has neither. Stopping the host of summaries instead, for 0.3 s twenty times and 1.5 s four times, drew no more packets than usual.

Summary consoles still hear no skip notices. When the sender was stopped for 60 ms twenty times, 5 of 2,000 tested their line for a cap.

## Why two edges were full

Our guess about home edges was wrong: with 32 regions every edge is a home of each. The edges that gained were 7, 15 and 23, and those shared hosts with 19, 3 and 11, which were killed.
All hosts were short of CPU in the storm, so their edges refused newcomers, and only those three had any to spare. The limit of 130,000 then did its job. Nothing was changed.

## Slow lines

With the lab mended, 2,000 summary consoles of 25 to 150 Mbit/s played the morning to its end, through its three failures and the stalls above. It exited 0, with a median of 1.172, a p99 of 1.234 and 0.05% by unicast.

| A console of 27 Mbit/s, whose bare bytes take 880 s | Seconds |
|---|---|
| The code's surplus rows for the whole title, of which it lacked a sixteenth | About 65 |
| Duplicates | 60 |
| Headers | 58 |
| Unused line | 17 |

The surplus is 0.4% of a whole download, and shows only because the scenario starts slow lines near their end. We left the scenario as it is.
A larger top-up was set aside on paper. A block of this title is 1 MB, and each needy generation takes one. Going from 9 blocks to 40 would save about 11 s of duplicates, cost 9 s of the line, and pass the 0.1%.

## The hosts for another attempt

A summary console costs 125 to 160 µs a second in its first minute, with a flat profile, so a host of eight cores should have about 31,000.
A switch spends about 0.25 of its core on each gigabit of channels through 32 regions. Channels go to edges 3, 15, 17, 16 and 2, so each edge should have a host of its own.
The two hosts of whole consoles lost 0.07% of all packets, where 0.1% voids a run, and one is enough.

## The question for a second eighth

The mended lab has carried only 2,000 consoles, on loopback, with stalls that we made. The storm began with a real host of edges falling behind, which one machine does not reproduce.
**Does a crowd stay calm through the three failures when each edge has a real host, and a host of summaries has 31,000?** Nine minutes of an eighth tell that, for about a tenth of the whole's cost:
six hosts of edges with four cores, one of whole consoles and eight of summaries.

It did. This was 79c70f97, for 18 core-hours, and it was stopped at 540 s. No promise broke, though hypervisors stole up to 60% of a host over 10 s, and over 10% on all nine hosts of consoles.

| Measure | Result |
|---|---|
| A console's packets upstream | 0.21 a second |
| Longest silence, and lockout | 6.7 s, 16.1 s |
| Lost their channel for want of a key | 2, where 83,428 lost their edge |
| Longest wait for a block, among refusals | 44.9 s. In a sample of 12,520, five waited over 8 s. It was not traced |
| The furthest that a host fell behind | 1.4 s |
| A host of summaries | About 45% busy, and up to 82% after the kills |
| A host of one edge with 42,000 consoles | About 33% of four cores, 70% with a channel, and up to 90% after the kills |

The twins' figures read 0.000, since both of each pair were unfinished. That says nothing about calibration.

## The question for a second whole

The first question for the whole is still open, as its run was void: **do 24 real edges take 2,000,000 consoles through the three failures, and now to the end of their downloads?**
The second eighth's loads ask for 24 hosts of edges with six cores, one of whole consoles and 64 of summaries. If the hosts' load has not settled by nine minutes, the run is stopped there.

## The whole, to its end

This was 79c70f97 on those 89 machines, for 333 core-hours and 1,581 s. **The run was valid and no promise broke. It exited 3,** for its p99 and its calibration.

| Measure | Result | Goal |
|---|---|---|
| At once; members | 2,000,000; 1,974,588 | 2,000,000 |
| Complete, of those not revoked | All 1,998,200 | All |
| Stretch: median, p99 | 1.125, **1.229** | p99 of 1.2 |
| p99 of the 331,763 whose edge was killed, and of the rest | 1.231, 1.229 | The same |
| Longest silence | 7.7 s | 10 s |
| Lost their channel, or had no key at a switch | 0 | Under 0.1% |
| By unicast | 0.003% | Under 0.1% |
| Longest lockout, of 1,800 revoked | 20.4 s | 30 s |
| Longest gap in a channel | 0.56 s | |
| The busiest edge | 3.0 cores, 2.6 GB and 112,272 connections | |
| Refusals; refused joins; longest wait for a block | 97,395; 13,669; 37.3 s | |
| The 20 whole consoles: median, worst | **1.294, 1.624** | |
| Twins' worst crowd | **0.20**, with the summaries the faster | 0.03 |

The backbone carried 0.63 TB of multicast and 1.26 TB of unicast. The consoles took 39.8 PB.

**The whole consoles were much slower than their twins, so the crowd's stretch is not confirmed.** They lost 3 to 12% of their time to lost packets, on lines that lose 0.1 or 1%, and left 5 to 42% of it unused.
The fabric dropped 8.9 million packets by accident, which is 0.077% where 0.1% voids a run. We take it that most were channel packets on their way to the one host of whole consoles, which summaries are spared,
and that rate control took the loss for congestion. The records were not traced to confirm that. All hosts of consoles had over 10% of their time stolen at some moment.

The slowest 1% lost 0.065 to headers, 0.058 to duplicates, 0.036 to an unused line and 0.016 to loss. Another 0.070 is unaccounted for, which matches the surplus rows of a [slow line](#slow-lines) that starts near its end.
