# A console on its own line

## The problem

With real processes, 0.4 had a stretch of 1.52 on a line that changes every 5 s, where curl had 1.07. Beside a video it had 2.15 against 1.58, and its probes gave a game 340 ms of lag.
Traces showed three causes.

- **It saw an overload late.** A step was judged on five samples, or 200 ms, by when a doubling had queued as much again.
- **It could see a recovery only by probing.** A gateway is to get under one join or leave a second, and fitting each new rate used most of those, so probes came 8 s apart.
- **It never learnt that its leaves were fast** if anything else was on the line. A drain of 3% then looked like a slow leave or a full link.

## What was built

| Part | Idea |
|---|---|
| The backlog | A straight line through the arrivals of packets that all met a queue gives the line's rate in 40 to 80 ms. |
| Retreat | The first cut is deep and short, so it times a leave whatever else is on the line. |
| Follow | A queue of 10 to 30 ms on a line that has slowed is a sensor that costs one change every second or two. It vanishes within 80 ms of a recovery. |
| Lull | The console takes the whole line whenever the other download's queue has been gone for 120 ms. |
| Steady flows | A full queue passes the same share of every flow, so an overload counts part of a cloud game as the console's. Two overloads give that part. |

## Results

These are seeds from 3098257, which nothing was tuned to, before the edges began to find a link's room. A cell is the mean stretch and the p99. The later build also has parts, and the choice of unicast on Wi-Fi.

| Row | Before | After | Also |
|---|---|---|---|
| `calm` | 1.079, 1.08 | 1.082, 1.09 | |
| `steps` | 1.091, 1.16 | 1.089, 1.14 | |
| `quick-steps` | 1.331, 1.89 | 1.165, 1.35 | |
| `100MB-at-1Gbit` | 2.304, 2.41 | 2.048, 2.11 | The slowest takes 1.7 s |
| `converting-air` | 1.156, 1.30 | 1.130, 1.18 | A game's late seconds fall from 15% to 2.9% |
| `game` | 1.083, 1.09 | 1.082, 1.09 | Its worst lag falls from 499 to 255 ms, but its late seconds stay at 1.6% |
| `game-slow-leave` | 1.128, 1.15 | 1.106, 1.12 | Late seconds rise from 9.0% to 9.8% |
| `cloud-game` | 1.508, 1.92 | 1.410, 1.73 | Late seconds fall from 19% to 2.7%, and loss from 0.47% to 0.07% |
| `video` | 1.665, 2.06 | 1.446, 1.86 | Its quality stays at 98%. Changes a minute rise from 56 to 80 |
| `bbr-stays` | 2.313, 2.98 | 2.336, 2.98 | |
| `second-console` | 1.385, 1.86 | **1.497**, 1.87 | |
| `second-title` | 1.890, 2.21 | **1.930**, 2.20 | 31 refusals, where there were none |

The last two rows pay for the rest. Over the 17 rows that were played, the mean fell from 1.412 to 1.376, and the p99 from 1.627 to 1.544.

With real processes, on a busy AMD EPYC, the new side was a development build that also had the edges' work on links.

| Measurement | 0.4 | Now |
|---|---|---|
| `line/changing`, where curl has 1.07 | 1.55, 1.52, 1.49 | 1.11, 1.12, 1.11 |
| `line/beside-video`, where curl has 1.58 | 2.13, 2.12, 1.73 | 2.01, 1.92, 2.19 |
| A game's worst delay behind a queue of 500 ms | 340, 347 ms | 89, 77 ms |
| The slowest 4 s segment of a video over Linux's Cubic | Never late | **23.0, 10.0, 10.7, 10.2 s** |

**The last row was a regression,** which was [mended later](giving-way.md). A draft had passed it with 3.6 s, in its only run. If a segment is on the line during the first climb, that ends in a search. The search then cuts with no retreat, so leaves are never timed,
each drain waits 4.4 s, and no lull is allowed. Ending such a search by `undo_rise` is not enough. In three runs the slowest segment then took 2.8 s, 5.5 s and 1.4 s,
but in the last the console took nearly the whole line, so a segment had probably never finished.

## What each rule gains

In de61f6e4 the variable `OFF` turns one rule off. These are the seeds that were tuned on.

| `OFF` | Rule | Figure | With | Without |
|---|---|---|---|---|
| `quick` | The backlog | `game`, worst lag; `quick-steps`, mean | 188 ms; 1.132 | 498 ms; 1.178 |
| `retreat` | Retreat | A video's quality; a cloud game's late seconds | 99%; 0.7% | 88%; 9.9% |
| `follow` | Follow | `quick-steps` | 1.132 | 1.219 |
| `lull` | Lull | `video` | 1.323 | 1.577 |
| `gentle` | A probe swaps layers, and does not double | `game`, worst lag | 188 ms | 499 ms |
| `others` | Steady flows | A cloud game's loss | 0.05% | 0.52% |
| `deep` | A deep fall is cut in 0.6 s | `quick-steps` | 1.132 | 1.159 |
| `proven` | A cut that has eased the overload waits for no slow leave | `video` | 1.323 | 1.346 |

`price` and `tiny` gained nothing clear in those rows, and should go if the whole table agrees. The other switches were not played.

## Wrong guesses

| Guess | What happened |
|---|---|
| Larger probes and looser fits can follow a line | `quick-steps` went only from 1.295 to 1.253. |
| Two fast leaves prove a gateway fast | The breaker, an earlier leave and a monitor that starts afresh all look like a fast leave. A console that believed it cut itself to a twentieth of its line, again and again. |
| A mild first overload on an idle path needs no search | Beside Cubic the console then kept a quarter of its line for 40 s. |
| A retreat concerns only rate control | The choice of a route took the dip for what layers could bring, and unicast won on wired lines. |
| Less loss at the start can only help | The old overshoot made consoles doubt their lines, and so retry hard. Without it, 7 of 30 `deaths` seeds had a silence, where none had. A line is now doubted for its first 13,000 packets. Those seeds therefore say nothing of a death late in a download. |

## Not done

- **A policer** still drops 8 to 10% at the start, and starves another download. A line with no queue is still under half used.
- **A token bucket** hides one step of the first climb, which gives a game one spike. With slow leaves, the start fills the whole queue.
- **A second console** can settle on a fifth of a line that the first has filled. Its first congestion looks like its own line's.
- **Fading Wi-Fi** can pass for another download after three cuts, and the search that follows can trip the breaker.
- The pinned seeds of slow recovery and of hostile members now pass, and so do 60 more `hostile` seeds on a draft. No fresh sweep of `recovery` was made.
- **`lines_that_slow_and_recover_stay_on_multicast` is still flaky.** Run side by side, 3 of 8 runs carried over 1.3 copies. The worst had doubled its rate just before its end, with slow leaves. A download's last 15 s now skip such a probe, and 1 of 12 runs fails.
  In that run the backlog read 9% high, probably from a token bucket, and each trial of the link then doubled the rate. Steps of 60 ms also overshoot by one layer too many on some starts.
