# Why consoles stayed slow after a link's collapse

## The problem

In the lab's `collapsing-links`, 0.4 once left 40 of 120 consoles unfinished 130 s after their links had healed. The simulation finished them all, so no fix could be tried there.

## The cause

Two more lab runs of 0.4 left one and none unfinished, with medians of 2.57 and 2.36. The consoles' logs of the second show **a jam that renews itself on a healthy link:**

1. A jam ends, and all the consoles below it start again together. Each overfills its own line, as any start does, and its slow leave keeps that full for 2 s.
2. The circuit breaker still blames the link. It cuts its limit at every interval of that queue, in one console from 6 to 0.2 Mbit/s, and then trips.
3. Once a third have tripped, the edges call the link jammed, and hold everybody off again.

There were 36 trips after the links healed, the last some 40 s after. Forty unfinished consoles are one whole link, so I take that run to be one in which the loop did not end.

## Making the simulation show it

The simulation had the same loop, with 25 late trips on that seed, but it died out sooner.

| Tried | Median, p99 | Unfinished |
|---|---|---|
| 16 new seeds | At most 2.37 on one link, and 3.11 at worst | None |
| Homes with queues of 250 ms | 2.13, 2.96 | None |
| Lines of 6 to 7 Mbit/s, which a start overfills twice over | 2.05, 2.33 | None |
| Jitter and loss, with no token bucket | 2.05, 2.73 | None |
| Lines and layers a quarter as fast | 1.92, 2.87 | None |
| **Lines a quarter as fast, on the same layers** | 2.17, 3.82 | 3 of 360 |

The last is the row `links/collapse-slow-lines`. I also guessed that the simulation puts answers to pings ahead of a step's multicast, and so spares them a home's full queue. Mixing the two at every step made nothing worse.
Why the lab tips over more easily is still not known.

185e22d4, which keeps a console's own slow leaves from tripping its breaker, breaks the loop at step 2. With it the row has 1.92 and 2.98, and all finish. The best possible is 1.26 and 1.93.
