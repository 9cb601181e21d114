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

## Trains, and one pause

The second controller had four rules that hunted a queue which was full from the first packet, and the kernel's test beside Reno still failed in 3 of 5 runs on a busy machine.
A cut to 70% does not empty such a queue, as Reno with no round trip refills it first. One *pause* at a fifth of the line, after the search, replaced them. The test then passed 11 of 11
runs, three or four at a time beside other load, and TCP kept 42 to 56%. One earlier run, of a draft, failed with 28%, and had no logs.

Overfilling does not measure a line beside BBR. Its paced packets find room in the queue between the channel's bursts, so on the kernel a search read 22 to 37 Mbit/s of 50.
The gaps between packets that stood together gave 48 to 51. At 300 Mbit/s the shaper's timer blurs single gaps, so a train lasts 0.4 ms.

These faults were behind the `recovery` seeds that failed. All those seeds are now in the test. Of 350 fresh ones, one failed, and it led to the last row. Before, 5 of 400 did.

| Belief | How it outlasted its cause | Cure |
|---|---|---|
| Own loss | The console's own overflow kept up the loss that it had accepted | A restart or a failed drain forgets it |
| A ceiling | The line's own limit gave the same share each time | A rate that the line is known to carry is no link's share |
| Fast leaves | Loss ended by chance just after a leave | It takes two fast leaves to outweigh a slow one |
| A cap | It was measured during loss, and any total was more than that | It ends when the layers alone bring more |
| The line's best rate | It was a link's share, a deep bucket, or a limit during trouble | A cut must cure first, the top step waits 2 s, and a line below the slowest on sale is probed often |

The top step first waited 2.8 s. That moved consoles' reports, and the load in the test of throttled edges rose from 1.69 to 1.80, over its bound. It was 1.69 at 1 and 2 s.

Beside Reno with a 20 ms round trip, one kernel home of four still left it 5%. Its search saw 16 ms of queue, and so skipped the pause. It took the loss before that for the line's own, and then the
still queue for the path's delay. With a pause after every search that began with loss, eight homes of eight shared the line. That change came after 51a84b4.

## Recovery, on 500 more seeds

Seven of 500 fresh `recovery` seeds failed, and a change to the fleet's timing broke a pinned one.

| Seeds | Cause | Cure |
|---|---|---|
| 2059 | A climb went to 2.7 times the line, and the drain joined more while those leaves took 2 s. The breaker took the 28% that got through for a collapse | The breaker is told what the console's own leaves crowd out |
| 20128, 21032, 21299 | **The simulation's operator** put the map right while no edge ran. It had read no head of the log, so the fleet rightly refused the edit, and the wrong map stayed | The operator waits for an edge, as the real command does |
| 20048, 21170 | The breaker took layers away during a first climb, and what then came was taken for the line | A rise that is cut short comes to rest on what it had carried |
| 2128 | Under the breaker's growing limit, each step of 2% was held for a second | A step that fell far short of its aim widens as soon as it may |
| 21163 | Wi-Fi's jitter passed for the queue of another download, which had never been there | None yet. Ignoring so short a queue after 11 s left Cubic 27%, and asking that it stand for three samples left it 34.7% |
| 20144 | A few of Wi-Fi's spells of loss in a row passed for a policer | On a line that has lost packets before, loss must last a second |

Five of the ten slowest seeds that passed had one more fault. A probe during which the line fell took the difference for a token bucket of 0.4 s, and each later probe was held for 5 s.

## What each rule gains now

In 4dddf00 the variable `OFF` turns one rule off. A row is 14 seeds of a 64 MiB download on lines of 8 to 24 Mbit/s, or 7 seeds of `real_length` at 0.3 to 24 GB, none of them tuned on.
"BBR" has a 20 ms queue and a round trip of 20 or 30 ms. The simulator sends in 5 ms bursts, so BBR is harsher there than in the lab. "Crowd" is 16 fast consoles on `swing`, whose worst figure is noisy.

| `OFF` | Rule | Case | With | Without |
|---|---|---|---|---|
| `pause` | The pause | Reno's share, with no round trip | 47% | 13% |
| `policer` | A policer is spared it | A minute on `policed` | 1.101 | 1.135 |
| `long` | So is a long queue | The test of a flood of forgeries | Under 2.4 | 2.59 |
| `search` | A search at the start | Cubic on a deep queue, worst | 2.21 | 2.55 |
| `plain` | None after a plain first congestion | A minute on `slow-leave` | 1.141 | 1.153 |
| `trains` | Trains | BBR, median | 2.28 | 2.96 |
| `line-trains` | They tell another download from a link | BBR that comes late, median | 2.15 | 3.35 |
| `through` | The share is of what gets through | BBR, median | 2.28 | 2.70 |
| `yield` | With no trains, a search waits a second | BBR in batches, worst | 6.1 | 7.6 |
| `rough` | It then takes more under loss | The same | 6.1 | 7.2 |
| `first-loss` | Loss before the line is full is its own | Loss of 5 to 33%, median | 1.38 | 1.47 |
| `not-full` | A steady share of loss is not a full line | The same, worst | 1.77 | 1.99 |
| `early-cap` | Straight to unicast far below the slowest line | `capped` | 1.097 | 1.150 |
| `losing` | Three cuts mean another download | Late Cubic in batches, least share | 34% | 25% |
| `again` | It cuts twice before it shares | Crowd, worst | 2.01 | 2.14 |
| `worse` | It cuts again if less gets through | Crowd, worst | 2.01 | 2.74 |
| `raised` | It leaves its own top layer at once | Crowd, p90 | 1.51 | 1.64 |
| `explains` | A ceiling explains a failed probe | Crowd, worst | 2.01 | 2.57 |
| `confirm` | Only a cure sets the line's best | Crowd, worst | 2.01 | 2.30 |
| `nothing` | A probe that gained nothing goes back | Crowd, worst | 2.01 | 2.17 |
| `swap` | A drain swaps no large layer | `steps+old`, median | 1.200 | 1.246 |
| `paid` | Probes wait for earlier changes | `wander`, changes a minute | 54 | 65 |
| `loose` | A looser fit on a line that has slowed | The same, most | 58 | 60 |
| `costly` | Rarer probes where they cost most | `policed`, changes a minute | 17 | 31 |
| `bucket` | A probe waits out the bucket | `steps+policed`, most changes | 47 | 61 |
| `two-leaves` | Two fast leaves | `recovery` seeds that once failed | Pass | 2088 fails |

Five more rules stay though none of those seeds now needs them: `slow-fall`, `forget-loss`, `doubt-leaves`, `top` and `delay`. Each cured a seed when it was added, or is the only end of a belief.
Four gained under 2% and were deleted: `short`, `buffer`, `large` and `leftover`. The rules for a jam went too, since with the circuit breaker 1 of 84 `collapse` seeds failed with them or without.

## Crowds, again

Thirty consoles of 250 to 1,000 Mbit/s on `swing` had a mean of 1.32, a p90 of 1.76 and a worst of 2.30 before these changes, and 1.32, 1.76 to 1.81 and 2.1 to 2.4 after.
A design in which consoles that know of a full link try a higher layer only at common times, and wait 2.8 s before a cut, gave 1.30, 1.64 to 1.73 and 2.0 to 2.1. It was not kept, for three more numbers and 2% of the mean.
The cause is the arrivals. Each overflows the link as it climbs, the next one meets that queue and searches, and the rest take the queue for another download. Consoles can't fix that alone. The edge could tell them the link's ceiling.

## What the second controller's first rules gained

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
| A policer adds no delay, so no delay means a policer | Cubic can keep a 20 ms queue exactly full, and then kept 2%. A policer must also form no trains, and lose nothing at first. |
| Trains give the line's rate | A policer passes them at the speed of the link before it. They count only where a queue or early loss has shown. |
| Loss of a sixth with no queue in sight is the line's own | It was a link's hidden queue. Consoles accepted more each time, and kept the link at 40% loss. Past a tenth it now counts as an overflow. |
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
The test then failed once more, in a run of all the command tests at once, which led to [the pause](#trains-and-one-pause).
