# Where the slowest consoles on a shared link lose their time

## The problem

With [the edges' estimate of a link's room](crowded-links.md), the simulated `many-builds` still had a p99 of 1.95, where 1.32 is possible. `crowded-nodes` had 2.88, where 2.16 is, and a worst of 3.99.
I followed the worst consoles one by one, with their link's true rate, its room, and each title's open and held layers beside the console's own log.

All the mends together are commit 3c09f17a, which fails a test and makes some rows worse. [A later entry](mending-crowded-links.md) says which of them are in the product.

All figures are from the simulation. "Tail" is the mean stretch of the slowest twentieth, which is steadier than a p99. Commit c39b11db has the tracing (`DUMP=1 TR=1` with `real_length --log`), and a switch for most numbers.

## What the traces showed

| Fault | One case | Mend |
|---|---|---|
| 1. Testimony that had cut an access link still counted against the link above. Three links that filled in turn cut a healthy backbone | 27 consoles held 12.5 Mbit/s for 25 s, with 25 open on their own link | A lower link's verdict voids it for all above |
| 2. A line's bucket rounded up past a layer, so a gap below that layer looked free | A line of 11.26 Mbit/s got 2.77 for 80 s | Layers are valued at both ends of the bucket |
| 3. Edges forgot a dead edge's titles after 3.5 s, while its consoles still held their layers. The link overflowed under a load that nobody counted | A healthy link was cut from 31 to 9.3 Mbit/s | They are kept for 9 s |
| 4. Every newcomer was guessed to have 38 Mbit/s, on a link of 31 | Each arrival halved its neighbours' rates for 2 s | The guess is at most twice the fastest line found on that link |
| 5. A console took a link's queue for its line, and small probes then confirmed that | A line of 18 Mbit/s stayed at 7 for a minute | Below a crowded link, only a leap of a fifth or more confirms a line |
| 6. A first climb crept through the small layers below a gap | 0.7 of 3.5 Mbit/s for 4 s | It steps across |
| 7. The layers of a quick trial counted as load for seconds, so verdicts read high | A load of 28 Mbit/s where it was 20, and a cut 4 s late | They count only if the queue lingers |
| 8. Claims took no account of a title's length, and 3 late consoles weighed little beside 27 | The worst, 4.34, had the small title | Claims go by the time left, and crowds count less |
| 9. A queue that showed only at the higher of two rates made a console go to and fro | 25 changes of layers in a second | It stops sitting out only after a calm second |
| 10. Slow lines made trials that could show nothing, and trials went past a known line | A link of 37 Mbit/s had a room of 13 to 24 for 9 s | Lines with most to spare make most trials, and stop at their own rate |

## What each step gains

The steps were measured in groups, each on top of the last, so no single mend has a figure of its own. `crowded-nodes` has eight seeds and `many-builds` six. A star marks a copy with half the rates and bytes, which plays faster and is not quite the same.

| Step | `crowded-nodes`: median, tail, p99, worst | Dropped | `many-builds`: the same |
|---|---|---|---|
| Before | 1.38, 2.76, 2.88, 3.99 | 4.4% | 1.15, 1.77, 1.95, 2.44 |
| 1 to 4 | 1.38, 2.71, 2.83, 4.34 | 5.5% | 1.14, 1.68, 1.86, 2.31 |
| 5 to 8 | 1.40, 2.68, 2.86, 3.15 | 5.2% | 1.14, 1.67, 1.78, 2.44* |
| Only a third of the cost of a change, not kept | | | 1.15, 1.67, 1.71, 3.03* |
| That, with the sixth power of stretch and half the least weight, not kept | | | 1.15, 1.64, 1.74, 3.10* |
| 9 and 10, with values between those and the old ones | 1.42, 2.70, 2.83, 3.57* | 5.5% | |
| A second look on short links too, and a high guess for a line that has outgrown its limit | | | 1.16, 1.61, 1.68, 2.08* |
| Guesses of twice what was seen, in place of 1.3 and 1.5 times | | | 1.16, 1.59, 1.67, 2.22* |

## Why they were not kept together

The links' rows were played once with all the mends, on the usual seeds. "Before" is the [earlier entry's](crowded-links.md#where-it-ended) run of an older commit, so not every difference is the mends'.

| Row | Before | With the mends | Also |
|---|---|---|---|
| `crowded-nodes` | 1.38, 2.90 | 1.38, 2.88 | Drops went from 4.3% to **5.9%** |
| `crowded-lower-effort` | 1.30, 2.46 | 1.31, 2.41 | Its two seeds miss the hardest links. An earlier step had 1.35, **3.01** on four |
| `many-builds` | 1.15, 1.87 | 1.14, 1.68 | |
| `60-on-a-swing` | 1.12, 1.66 | 1.12, 1.69 | The worst against line and link stayed at 1.29 |
| `four-groups` | 1.16, 1.80 | 1.15, 1.73 | |
| `collapse` | 1.89, 2.38 | **1.94, 2.58** | |
| `collapse-slow-lines` | 1.69, 2.64 | **1.81**, 2.67 | |
| `shared-homes` | 2.10, 2.76 | 2.09, 2.74 | The worst rival kept **5%** of its line. There is no such figure for "before" |
| `bbr-neighbours` | 1.35, 2.21 | 1.32, 1.91 | They keep **89%**, where they kept 92% |
| `video-neighbours` | 1.48, 2.70 | **1.58, 2.86** | |
| `lower-effort` | 1.92, 18.0 | **2.17**, 14.7 | |

`every_console_has_its_share_again_soon_after_any_trouble` also fails, on seeds 7 and 23, where a console stays at 71% and 62% of its line. Both pass with only the edges' changes.
Neither taking out mend 6 nor putting back the small probes of mend 5 helps. The starved rival may come from a further change in `sit_out`, by which word of a full link ends the state Share for 60 s after a calm, in place of 15.

Next, play the table with only the changes to `tidecast-sender`. Faults 1 to 3 are plain errors, and 1 to 4 gave a third of the gain in `many-builds`. Then add the console's mends one at a time.

## Wrong guesses, and what is left

- **I expected the false cuts of the backbone to be most of the tail.** Ending them moved it by 2%, and drops rose by a point with that group of mends. The old 4.4% probably owed something to those cuts, which a sample of three links invites.
- Feeling for the line on every full link, as a lower-effort class does, gave a tail of 2.66 for 2.70, and a worst of 4.10 for 3.57. It was not kept.
- On the worst seed of `video-neighbours`, the videos keep 98% of what they would beside TCP, and leave a room of 8 to 12 Mbit/s. The two fastest lines then pay for the ladder: a room of 8.2 opens 6.2.
  The p99 of this row and of `cubic-neighbours` is worse than before edges cut links. That is accepted, since the medians are better and the neighbours keep as much or more. Only the videos were traced.
- **The ladder is the largest loss left.** Rooms were often only 80 to 87% open, and a gap that gives fast lines a quarter more can take three quarters from a slow one. Finer layers would mend both. They, common probes and decaying layers are still untried.
- In `one-among-neighbours` the edges play no part, as one home makes no verdict. The console's state Share keeps half of what it takes for its line, however many flows it meets. Neighbours kept 87 to 98%.
- No figure here is from real processes, and the cost of reports to an edge was not measured.
