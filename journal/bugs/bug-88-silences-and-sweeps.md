# Bug 88: the remaining silences, and 20,000 fresh seeds

A reading of earlier runs' records found these silences. The simulation was then swept for more.

## The sweeps

The first sweep ran on 1512ec6, from seed 9000000. The second ran from seed 9100000, after the fixes of bugs 260 to 264 and before those of 265 and 266.

| Trial | Seeds in each | Failed in the first | In the second | Cause |
|---|---|---|---|---|
| `faults` | 2,500 | 0 | 1 | A flood, as below |
| `mixed` | 2,500 | 0 | 1 | The same seed |
| `waits` | 2,000 | 1 | 2 | Bugs 262 and 265. All of the second 2,000 pass now |
| `odd-edge`, `odd-console` | 1,600 | 0 | 0 | |
| `thin`, `large` | 420 | 0 | 0 | |
| `recovery` | 350 | 3 | 5 | A line stays slow after trouble, which is a known issue |
| `hostile` | 250 | 2 | 1 | Honest consoles were slower. All three have forged packets. It is a known issue |
| `deaths` | 200 | 12 | 8 | Bug 63, which was not tried again |
| `collapse` | 180 | 5 | 1 | A known issue, as below |
| All | 10,000 | 23 | 19 | |

In seed 9101003, the title's one layer fills the line, and forgeries add half as much again for the whole run. One console was still 15 blocks short at the deadline. That was [bug 380](bug-380-breaker-trips-for-ever.md).

The simulation draws release times, lost titles, tunnels and changes of address in `waits`, and large blocks on small shares in `thin`. Every run matches each refusal that has a reason to an edge's message.
Only `thin` compares bytes kept with bytes sent. No trial draws a small MTU, which is how bug 261 escaped.

## A third sweep

It ran as many seeds of each trial on d4317cde, from seed 9300000, and 19 failed.

| Trial | Failed | Cause |
|---|---|---|
| `faults` | 1 | [Bug 386](bug-386-trickle-waits-for-its-test.md) |
| `waits` | 1 | A part of the fix of [bug 382](bug-382-collapsed-links.md), which was undone |
| `mixed` | 1 | A late forgery passed in seed 9301761. True packets came 100 ms apart behind a queue that swung by as much, which most likely hid its lateness. No fix was tried, and it is a known issue |
| `deaths` | 13 | Bug 63. As many fail on 1d6f8e9 |
| `recovery` | 3 | A line stays slow after trouble. All three fail on 1d6f8e9 too |

## The last two sweeps

Each again had 10,000 seeds, of which 23 failed. The fourth ran on 0d6b7a0a from seed 9500000, and the fifth on e884251c from seed 9600000.

| Trial | Fourth | Fifth | Known issue |
|---|---|---|---|
| `deaths` | 14 | 16 | Heavy loss just as an edge dies |
| `recovery` | 5 | 5 | A line stays slow after trouble |
| `collapse` | 1 | 0 | A link that collapses less far. In seed 9500064, a console of 300 on 9 Mbit/s was silent for 10.3 s |
| `hostile` | 2 | 1 | Forged packets slow a home that caps multicast |
| `hostile` | 1 | 1 | Nothing was forged. It is [bug 481](bug-481-capped-home-trips-its-breaker.md), which was new |

## Each silence

| Where | What was found |
|---|---|
| The audit's `queue` | Bug 260. A real run on two busy cores now had 8.2 s |
| The audit's `many-down` | Its 28.9 s was not reproduced, so its cause is not known. A real run on two busy cores had 3.3 s, and the worst of 20 simulated ones had 3.6 s |
| Links under 60 kbit/s | 21 of 40 seeds fail. Layers take 5 to 8 s to leave the link, its 16 queued packets take up to 14 s more, and the crowd's probes then fill it. It is open |
| Links that collapse less far | Four of the first sweep's five were at 60 to 100 kbit/s. In seed 9000009, unicast kept a link of 9 Mbit/s full, and every packet to one console of 300 was dropped. It is open |
| Under 1 kbit/s for each console | At 250 bit/s each, 300 consoles had silences of 26 to 30 s. It is open |
| Newcomers on slow lines | At 90 kbit/s none of 60 seeds fails, and at 60 all do. At 40 no console gets an answer in a minute. It is open |

A simulated line's uplink is a tenth as fast, so at 40 kbit/s each packet of a handshake takes 2.4 s. The console sends five more before the first is answered, and its hello then queues for longer than the edge's 8 s.

**What failed.** A console was made to space its handshakes, and lengthen its patience, by its quickest handshake's round trip. That cut the longest silences at 60 kbit/s, but every seed still failed, and 40 kbit/s was no better.
The harm is done before any round trip is known, and the early repeats are what a lossy line needs. It was not kept.

## Bugs that were listed as limits

A line with no bucket or queue, a shared link that slows, a rival behind a policer and BBR on a short queue are now known issues, with tests in `poor_shares.rs`. No fix was tried.

Below a jammed link, members leave all their layers. That is their own congestion control, and no breach of promise 5. In `members_below_a_jam_keep_their_places_and_keys_but_still_use_little_of_the_link`,
none of 30 misses a key, shakes hands again or is refused a join, and all are back on their channel afterwards. That they use only 8% of the link meanwhile is a known issue.

## Tests that have failed by chance

Each of the two tests on kernel multicast ran ten times, on two cores that other work shared.

- `shaped_lines_with_slow_leaves_are_served_by_multicast` passed every time.
- `a_tcp_download_keeps_its_share_of_the_line` failed once, beside a build and an audit. One home left TCP 29.2%, where the bound is 30%. Its likeliest cause is [bug 385](bug-385-rival-taken-to-have-ended.md).
- `shared-homes` and `relay-morning` were not run again, for want of cores.
