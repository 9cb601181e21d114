# A controller around a remembered line

## The problem

The [second controller](rate-control.md) had twelve states, and five more files guessed whether congestion was a shared link's. It found its line anew in each download, often through a link that hid it.

Two rewrites had failed. One rule with a memory dropped 22% on a line that steps down. A controller written from nothing was worse behind policers, beside videos and for housemates, and never landed.

## What was built

So the mechanisms that the tests of homes depend on were kept, with their numbers, and what surrounded them was replaced. Five of the 97 tests of homes failed on the first run.

| Was | Is |
|---|---|
| Every state wrote the beliefs | One estimator owns them, asserts their ranges, and keeps 5 s of their past |
| Overflow, ceilings, the hidden line, sitting out, trials and testimony | The monitor leaves [the links' part](common-loss.md) out of the samples. The first word of a link's trouble takes back what was concluded since that began |
| Retreat, Pause, Lull, Capped and Silent | Stages of Drain, Search, Share and Fallback. That renames them, and removes no rule |
| A climb from the slowest line in each download | A start on at least 30% of the remembered rate, and on all of it once that has met no queue |

A download that fills the line can't hide from that first part, which is why the start does not take the whole. A download of under 2 s skips it. The memory is one small file for each interface, router and address family.

## On the seeds for reporting

These are simulated, with `table --report`. "Before" is b9b47a34, which also has the old links, so the crowded rows show both changes. `--with remembers` gives each console what it found in an earlier download of 12 s, alone on an idle line.
The random rows have 8 seeds, and were played before the last changes to the links and the last three fixes here. A pair is the median and the p99.

| Figure | Before | First download | Later download | Target |
|---|---|---|---|---|
| Crowded links: tail | 1.22 | **1.26** | 1.04 | 1.10 |
| Their p99 | 3.12 | 3.12 | 2.45 | |
| Dropped there | 4.0% | 2.7% | 2.2% | 2% |
| A home's TCP there, in the worst tenth | 23% | 28% | 30% | 40% |
| Several titles: tail | 1.61 | 1.51 | 1.28 | 1.15 |
| A calm line, median | 1.087 | 1.084 | 1.085 | 1.08 |
| A changing line, median | 1.13 | 1.10 | 1.10 | 1.12 |
| Wi-Fi that converts, median | 1.18 | 1.16 | 1.16 | 1.15 |
| 100 MB at 1 Gbit/s, median | 2.00 | 2.00 | 1.46 | 1.4 |
| Beside BBR | 2.14, 2.65 | 2.15, **2.82** | 2.09, 2.19 | |
| Wi-Fi that batches | 1.17, 1.27 | **1.23, 1.32** | 1.17, 1.25 | |
| Two consoles in a home | 1.36, 1.82 | **1.47, 2.11** | 1.16, **2.12** | |
| A policer that steps, on 18 other seeds | 1.13, 1.28 | 1.13, 1.28 | 1.11, 1.26 | |
| Beside a video, on 18 other seeds | 1.45, 1.72 | 1.46, **2.08** | 1.45, **1.90** | |

**Nearly all of the gain on crowded links is the memory's.** The tail of 1.04 also owes something to what is still taken from homes' TCP.

The bold figures are worse than before. Housemates have probably lost the ceiling, which brought two consoles to the same layers. Beside a video, the video's quality rose from 96 to 98%. None of the four was traced.

The seeds for reporting showed two faults that tuning had not, so those rows were played again on others. A stepping policer had a p99 of 1.64, as the console took its own slight overload for another download and then failed each try of the whole line. And one video's segment refuted a true memory, for a stretch of 2.5. The whole line is now what was just carried, and a memory falls only to two rises that agree.

On 100 seeds of `recovery`, one console was slow to regain its line, and its cause was mended. The old controller had 5 of 300, so the rates can't be told apart, and the [ceilings](lucky-seeds.md) stay.

### The limits

- **A calm line.** On tuning seeds headers take 0.058, rows past the fewest 0.011 and the last decode 0.010. That is 1.079 with a perfect controller.
- **100 MB at 1 Gbit/s.** The controller now leaves 0.07 of the line unjoined, where it left 0.64. Packets that the console had no use for take 0.20, and the rest is headers, the handshake and the decode. A perfect controller would have 1.34 to 1.39.
- **Several titles.** Of the slowest twentieth's stretch with a memory, 0.05 is the controller's. Other titles take 0.66, and layers that edges keep closed 0.27.

## What each rule gained by itself

These are from tuning seeds, and each compares two builds that were made one after the other.

| Rule | Case | Before | After |
|---|---|---|---|
| A line that was seen idle is searched only every two minutes, and only trains may lower it | `bbr-stays` with a memory, worst of 4 | 3.13 | 2.10 |
| No Follow for 15 s after sharing, and a stricter test of a failed lull | Cubic on a queue of 20 ms: seeds of 24 in which it keeps under 35% | 2 | 0 |
| With slow leaves, small layers are left before a larger one is joined | A game's late seconds, with a memory | 12.2% | 6.7% |
| Evidence of a queue outlasts the opening and closing of layers, and no lull begins under a link's part | A home's TCP in the worst tenth, with a memory, on 3 crowded seeds | 15 to 27% | 37% |
| Lasting loss behind a policer is tested at half of the line | Cubic that came first: seeds of 12 under 30%, with a memory | 6 | 1 |
| Loss on a line that was lately lossless is not the line's own | Cubic that comes later, in the 5 seeds that have it | 13 to 45% | 19 to 46% |
| The whole of a policed line is what it has just carried | The same | 19 to 46% | 32 to 47% |
| A remembered policer is not tested for a cap, and is probed by 5% at once | Dropped in the first 20 s | 1.1 to 1.3% | 0.2 to 0.7% |

The rule for crowded links has a price. Homes with another download are the slowest there, so the tail rose from 1.20 to 1.30 on those seeds as their TCP got its share.

## Wrong guesses

| Guess | What happened |
|---|---|
| A lull that fails can be tested by cutting to what it carried | Cubic with a small window looks just like a slower line, and Follow then kept it at a fifth. The lull now has to fall short by 30%, and only after two failures with no trace of a queue |
| What a link dropped can be added back to measure the line | A line of 11 Mbit/s read as 20. An overfull line has carried only what came |
| Advice with no queue means that the link has none | Witnesses can't see a queue that was full before they came. One console shared its line with that queue for a minute |
| Any mild congestion refutes a memory | Below a crowded link it was the home's TCP, and halved the line. It now takes two rises there |
| A rise that gains nothing goes back to where it began | A brief download begins on no layer. With a line under 30% of the memory it went back to none, and stalled for good. A tester found that on real programs. Holding some layer is now an invariant |
| Leaping straight to the line's best when Follow's queue vanishes would reach 1.12 on changing lines | The mean stayed at 1.149 |
| A finer threshold of loss would shorten a policer's probes | The drops were the same to seven digits |

## What is left

- A first download below a crowded link, beside TCP, often takes what its search won for the whole line, and then keeps half of that.
- Two consoles of one home still choose their layers apart. An edge could tell the later one what the earlier holds, but carriers' NAT gives strangers one address too.
- A verdict on Wi-Fi's basic rate is not remembered.
- A first download still overfills its line as it starts, and videos fare as they did.
