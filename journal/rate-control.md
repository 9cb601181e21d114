# Rate control on layers

## The problem

The controller of 0.2 ([trains](trains.md)) was cautious because a change of rate cost a carousel dearly, and its rules combined into states that never ended.
At the [real length](real-length.md) a line whose rate steps had a stretch of 1.50, with 26% by unicast. On layers a change costs only a leave, and a lost packet only its own time.

That changes what control is for. A console that takes too much loses nothing itself, as its line is full either way. It holds back only for the sake of a game's delay,
another download, and its neighbours on a link. So overshooting is a cheap and exact way to measure, and the hard part is to tell whose congestion it is.

## Two controllers

- **The first** (e32c0b0) rose by swapping layers to hit small steps, waited its turn by rank on a shared link, and probed at common times.
- **The second** (799bec8 and later) only adds layers as it rises. Consoles on a link lower a ceiling by the share that they see get through.

These are 12 seeds from 200 of `real_length --gb 16 --scale 20` for the first, and 8 for the second. Crowds have 12 GB and 4 or 5 seeds. The second was tuned on these seeds, and the first was not.
[Performance](../docs/performance.md) has the second on fresh ones. A cell is the median and the worst stretch.

| Case | First | Second |
|---|---|---|
| `calm` | 1.080, 1.122 | 1.078, 1.089 |
| `steps` | 1.088, 1.151 | 1.083, 1.096 |
| `wander` | 1.106, 1.119 | 1.103, 1.115 |
| `old` | 1.107, 1.197, with 0.24% unicast | 1.112, 1.158, with 0.04% |
| `steps+old` | 1.185, 1.342 | 1.156, 1.193 |
| `dips` | 1.110, 1.271 | 1.111, 1.172 |
| 20 consoles, `swing` | 1.125, 1.648 | 1.105, 1.413 |
| 20 consoles, `deep` | 1.535, 2.602, and 6.5% dropped | 1.246, 1.808, and 10% dropped |
| 20 old gateways, `swing` | 1.200, 1.861 | 1.174, 1.914 |
| `recovery` seeds that fail | 8 of 150 | 3 of 300 fresh ones |
| Lab, `changing-morning`, p99 | 1.210 | 1.154 |
| Lab, `shared-homes`, worst beside BBR on a short queue | 4.0, with 6.8% unicast | 2.5, with 0.08% |
| Lab, a link that collapses: longest silence | 10.7 s | **22.5 s** |

The simulator's handling of unicast on a full link was mended between the two columns, which helped the second in the crowds.

Before the first, three designs for shared links were tried on `swing`. A common test by halving, with a fair share, gave 1.19 and 3.57. Patience by rank gave 1.24 and 2.78.
A chain of waits gave 1.16, and 1.63 to 2.3.

## What each rule gains

In 799bec8 the variable `OFF` turns one rule off. Each row is 8 or 16 simulated seeds, with the rule and then without.

| Rule | Case | With | Without | |
|---|---|---|---|---|
| A ceiling explains a failed probe | `swing`, worst | 1.37 | 1.60 | Kept |
| A console whose rise overflowed a link leaves its own top layer at once | `swing`, worst | 1.37 | 1.46 | Kept, though `deep` was better without: 1.60 for 2.25 |
| It cuts again if less gets through than before | `deep`, worst | 2.25 | 2.86 | Kept |
| It cuts twice before it shares | `swing`, worst | 1.37 | 1.44 | Kept |
| A search at the start | `bbr+stays`, median | 1.095 | 1.153 | Kept |
| The same if earlier steps met trouble | Cubic's share of a 10 ms queue | 27% | 19% | Kept |
| A search waits a second when there is loss | `bbr+stays`, worst | 1.59 | 1.84 | Kept |
| A deep first drain, to uncover a queue | Cubic's share in `shared-homes` | 43% | 4% | Kept. The figure without is from the build before it |
| A larger share under loss | `bbr+stays`, median | 1.095 | 1.121 | Kept, at 2.4% |
| Large steps when far below the line | `dips`, worst | 1.165 | 1.220 | Kept |
| A still queue is the path's delay | `recovery` failures in 100 | 3 | 8 | Kept |
| The bucket is measured | `policed`, unicast; `steps+old`, worst | 0.37%; 1.254 | 0.41%; 1.285 | Kept |
| Loss before the first congestion is the line's own | A line that loses 20%: what it gets of the rest | Over 90% | 72% | Kept |
| Straight to unicast when far below the slowest line | `capped` on slow lines, worst | 1.101 | 1.128 | Kept, at 2.5% |
| Three cuts in a row mean another download | Cubic's share of a 10 ms queue | 27% | 23% | Kept, though a second run showed nothing |
| A looser fit on a line that has slowed | `wander`, changes a minute | 67 | 72 | Kept; it is one number |
| Own loss is doubted; a standing delay is accepted while sharing | | | No change | Kept, since each is the only end of a belief |
| Probes at common times | `swing` | 1.101, 1.364 | 1.099, 1.358 | Deleted |
| More patience with slow leaves, or after an overflow | `steps+old`; `swing` | 1.153; 1.104 | 1.157; 1.109 | Deleted |
| Share at once if the line is not yet known | `swing`, worst | 1.37 | 1.31 | Deleted |
| Share again at the first sign | | | No change | Deleted |
| Forget own loss after a failed drain | `recovery` failures in 100 | 3 | 2 | Deleted |
| Stop a climb at the line's best | `steps+old` | 1.189, 1.300 | 1.156, 1.239 | Deleted. Other changes came with this |

The rules for a jam, for a cap at the lowest layer, and for a queue that all packets pass came after this table, and were not turned off.

## Wrong guesses

| Guess | What happened |
|---|---|
| Loss and the queue's slope give the capacity | That read up to 2.5% high. Throughput while the queue stands is exact. |
| A probe that a link carries 80% of has measured the line | The console kept the layer that overflowed the link, and its neighbours cut themselves down step by step. Each took the others' cuts for its own cure. |
| A failed probe can lower the rate | It had usually met a neighbour's probe. It now goes back to where it began. |
| All consoles on a link see the same loss | A drop-tail queue drops the layer that comes last in a burst. A slow console can see a full queue and no loss, and a console that has left that layer can think itself cured. |
| Two readings give the capacity beside another download | Cubic gave way between them, so a line of 22 Mbit/s read as 32, and Cubic kept 29%. |
| The least delay seen is the path's | Beside TCP on a short queue, the queue is full from the first packet. It then looks like a policer, and the console took 96% of the line. |
| A search should keep doubling | On the kernel it reached six times the line, and slow leaves held that for 4 s. It now stays put once 40% is lost. |
| A queue of 5 ms is not jitter | On Wi-Fi it was, and 9 of 300 `recovery` seeds failed, against 3 at 7 ms. The price is Cubic's share of a 10 ms queue, which was 36% at 5 ms and about 27% at 7. |
| A leave under 1.5 s is fast | A Linux bridge once took 1.3 s. The console then changed layers 138 times, for a stretch of 1.47. |
| One loss with no queue suggests a cap on multicast | It was the sender's stall, and half of a download went by unicast. Only the console's own failed rise counts now. |

## Still wrong

At 940 Mbit/s on the kernel, with segmentation offload off, the sender's one thread reached about 800 and skipped the rest. That looked like a cap on multicast, and 15 to 59% went by unicast in two runs of three.
A console above half of its layers no longer tests for a cap. The sender's limit stands.

**Promise 3 breaks when a link falls to about 1 kbit/s for each console.** Consoles need several seconds and several cuts to get out of the way, and as soon as the queue has gone they all climb again.
Three remedies were run once each in the lab. Calling it a jam at 0.24 s of queue, and not 0.6, gave 16.6 s of silence. Going straight to the least layer as well gave 12.2 s. Staying there until
2.8 s had been calm gave 17.6 and 10.3 s. None was kept. The likely cure is for the edge, which knows that the link is jammed, to close its layers.

## Tests that were replaced

The old controller's own tests ran on a model of a line. `tests/own_line.rs` in the simulation has their successors, with the first bounds. The test of a steady line now begins 10 s in, because the
start overshoots on purpose. Kernel TCP is again held to 0.30 in every home.

That kernel test is the least steady. With a share of 0.54, TCP's median was once 0.349 against a bound of 0.35, so the share is now 0.51. One home in a later run left Reno 5%, and tested for a cap,
so it had seen no queue at all. Every first drain with no queue in sight now outlasts a slow leave, where only those after a search did. In 18 more homes, on a busy machine, Reno kept 30 to 50%.
The figures beside another download, and on a policer, are from before both changes.
The test then failed once more, in a run of all the command tests at once, so the fault is not cured.
