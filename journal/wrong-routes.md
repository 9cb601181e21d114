# Why consoles left routes that worked

## The problem

`native_multicast_that_works_is_kept` failed in CI on a busy machine, and three real downloads had turned to unicast for no known reason. A fleet that is short of CPU would get that from all its consoles at once.

We put six consoles on that test's lines, of 16 Mbit/s with leaves of 2 s, and stopped the edge, the repeater or the consoles with SIGSTOP for 30% of the time. A stop lasted 10, 100 or 400 ms on average.
The machine was busy too. Two of six consoles left native multicast even with nothing stopped.

## The causes

| Cause | What the logs showed | Now |
|---|---|---|
| A layer that was left takes its share of the line for 2 s, and the kernel hides its packets | A trial of the provider's repeater 2.5 s in. The repeater won, as its leaves are fast | A second counts as at least what rate control has found the route to carry |
| Rate control takes half of a line that it believes to be shared | The same trial, from the state Share | The share that it leaves counts too |
| A late sender skips packets, which reads as loss | Cuts, a false belief in fast leaves, and 15 to 21% by unicast from the state Capped | The sender sends a skip notice, and the console leaves that time and those numbers out |
| A late repeater sent its whole backlog at once | A verdict after 0.3 s, and the whole title by unicast | It skips what is 20 ms old, and sends the same notice |

Three more were found by reading. A console that overslept counted that as silence. A pause during a probe passed for an obeyed leave, so a probe now leaves one of two layers.
And a route that had lost to a dip of the line was never tried again.

## Options for a sender's pause

| Option | Verdict |
|---|---|
| Infer it from a hole in all layers | No. Wi-Fi that loses multicast in long spells looks the same, and must be left |
| The edge tells each console over QUIC | No. That is 100,000 messages from an edge with no CPU to spare, and says nothing of repeaters |
| A flag in the packet | No. A packet's bytes depend only on its number, so that two edges may send it |
| **Nine bytes on the layer itself** | Chosen. It costs the same for any crowd, and a repeater needs no key to make one |

A notice has no protection. It excuses only the gap just before it, is ignored once forgeries have been seen, and over long excuses a route half of its time at most.

## Measured

| Build | Consoles that made a needless change of route | That took unicast |
|---|---|---|
| Before | 15 of 30 | 3 |
| With notices, and the first cause mended, on a far busier machine | 6 of 64 | 0 |
| With all of it | 0 of 48 | 0 |

Each row is one run. The first has five kinds of stop and the others eight. Of twelve rows of the simulated table, ten were the same and two within their spread.
With an edge stopped for 30% of the time, the stretch was 1.7 to 1.9 before and after. With a repeater it was 2.0 to 2.4 before and 2.2 to 2.5 after, probably since it still sends the last 20 ms at once.

These are three runs each at 50 Mbit/s, of the test build of 5d73f91d. Six ran at a time on three cores of a busy machine, and even native multicast missed 1.15 once.

| Route | Stretch |
|---|---|
| `native` | 1.162, 1.147, 1.127 |
| `router` | 1.208, 1.209, 1.128 |
| `provider` | 1.230, 1.187, 1.163. The second changed its route twice, which was not traced |
| `failover` | 1.224, 1.205, 1.161 |
| `last` | 1.208, 1.164, 1.160 |
| `their-relay` | 1.213, 1.253, 1.148 |

## Two consoles behind one router

[This has since been mended](steady-homes.md#two-consoles-behind-one-router).

`two_consoles_share_one_line_through_their_routers_repeater` and its twin for IPv6 fail if one console starts 0.1 s or more after the other, as it can on a busy machine.
The later one takes the first for a rival, and they settle on different layers. With a delay put in, 3 of 4 runs failed before any of these changes.

| Attempt, neither of which is merged | Failed, with delays of 0 to 0.7 s |
|---|---|
| 0722a832: the router tells each tunnel what the others hold, and a console climbs within that for 3 s | 1 of 10 |
| 5d73f91d: it also waits 2.8 s first, and no longer takes a router's leaves to be fast | 8 of 14, on a busier machine |

Once the following ends, the two seem to drift apart again, and neither's leave acts while the other holds the layer. The next thing to try is to follow for good, with a way out from a slow leader.

Those commits hold three small changes that deserve a trial alone. A console joins at once after a change of route, where it now idles for 0.15 s. A repeater that skips goes on to the present.
And a probe shows only that a router's tunnel obeys a leave at once, while the line above it may take 2 s.

The lab's homes that took 3 to 17% by unicast behind a router's repeater were not run again, so it is not known whether these causes explain them.

## Notices that hid congestion

An independent test forged 50 notices a second on each layer. A line of 4 Mbit/s then dropped 17% of its packets where it had dropped none, and a policer 24% for 5%. An edge that is always a little late sends as many true ones.

| What a notice excuses | Dropped behind a queue | Behind a policer |
|---|---|---|
| Any gap in its layer's numbers, and the longest silence just before it | 17% | 24% |
| Only numbers from a stretch of the schedule that no layer brought | 17% | 28% |
| **Also only a silence of 8 ms and four packets' time** | 0.1% | 8.7%, and 8.3% with no forger |

Each is one run. We had guessed that the numbers were the whole cause. But the usual 3 ms between two packets also counted as a pause, which made the line seem a sixth faster. The second rule was not tried alone.
A home that lost 97% of its multicast was unfinished after 100 s beside the forger, and now takes 52 s, as it does without one.

## Trickles that were never left

The same tester limited some homes' multicast to between 8 and 400 kbit/s, behind a queue, on lines of 4 Mbit/s that need 24 s for the title.

| Case | Cause | Now | Seconds, in one run |
|---|---|---|---|
| The limit begins in mid-download | Unicast had to beat the layers' best of the last ten minutes | That best is forgotten after 15 s under a fifth of the slowest line, if the edge has unicast to spare | 35 to 47 |
| The link has a lower-effort class | No trial of unicast was allowed there | One is allowed after 5 s, if the layers are starved and the edge does not call the link crowded | 29 to 32 |

Before, those homes were unfinished after 80 s. A lone console on a starved class now takes unicast as any download would, since the edge needs three homes to see that.
