# Mending the tail on crowded links

## The problem

[The traces](slowest-on-links.md) had shown ten faults, whose mends together failed a test. They were taken in two halves: the edges' 1 to 4 in c4555b0b, and the consoles' 5, 6 and 9 in 0a21d24c. The table then showed three more faults.

All figures are from the simulation, on each row's usual seeds. A pair is the median and the p99. "Tail" is the mean of the slowest twentieth. A p99 of `crowded-nodes` is its fourth worst console, and moves by a tenth with any change.
Commit 6d593137 has the switches and the tracing.

## The consoles' half

Over the 21 rows of links, the median did not move and the p99 fell by 2.4%. No row's change is beyond its seeds' noise.

| Row | Edges' half only | With the consoles' |
|---|---|---|
| `crowded-nodes` | 1.35, 3.32 | 1.37, 3.29 |
| `crowded-lower-effort` | 1.31, 2.76 | 1.30, 2.43 |
| `many-builds` | 1.14, 1.92 | 1.13, 1.77 |
| `video-neighbours` | 1.51, 2.96 | 1.43, 2.32. The videos keep **94%**, where they kept 98% |
| `four-groups` | 1.15, 1.69 | 1.15, **1.78** |
| `deep-swing` | 1.18, 2.53 | **1.24, 3.55** |

## Witnesses went mute

In `deep-swing`, a cut had left a link about 3% over full. Each witness took that queue for another download or for its own overshoot, and said nothing. With no calm there were no trials either, so the estimate expired.
Most witnesses then took the queue for their path's delay, and called the link calm. It stayed uncut for over two minutes.

Now a queue that stays full for a round below a crowded link is testimony in any state (d2a0799f). On four seeds, the worst against line and link went from 2.03 to 1.39, and drops from 5.0% to 1.35%.
Such a console also no longer takes that queue for its path. On top of the first rule, that changed no stretch in four rows.

It has costs. Drops in `crowded-nodes` went from 5.5% to 6.2%, and `metro` from 1.70, 3.11 to 1.78, 3.14. `bad-homes` kept its stretch but had 149 refusals for 10. I did not trace those.

## A lower-effort class was cut to nothing

Videos starve that class in bursts, at any load. So each cut brought another verdict, and one link spent minutes at 1 to 5% of its rate. The row is `lower-effort`, where the best possible is about 1.06, 2.3. Neighbours kept over 99% in every trial.

| Floor | Stretch | Dropped |
|---|---|---|
| None* | 2.45, 25.1 | 4% |
| No cut at all* | 2.13, 7.86 | 28% |
| 40% of the load, and 4% less with each cut | 1.74, 11.3 | 11% |
| The same with 3% less | 1.59, 7.32 | 18% |
| 20% of the map's rate | 1.57, 8.29 | 13% |
| **15% of the map's rate**, kept (04b93c96) | 1.78, 7.02 | 9% |

A star marks a run without the witnesses' mend. I first chose the floor that sinks by 3%. A unit test showed that it never sank, since edges ignore a change so small.
The fixed floor has no state. Its price is that slow lines lose packets where the class truly has under 15%.

## Finer rungs, or other weights

Traces showed a room of 3.7 Mbit/s with 3.1 open, and 5.6 with 4.7. Each cell is the tail and the p99.

| Change | `crowded-nodes` | `many-builds` | `metro` | `three-titles` |
|---|---|---|---|---|
| None | 2.80, 3.04 | 1.72, 1.77 | 3.12, 3.14 | 2.86, 3.51 |
| Claims by the time left, and cheaper changes | 2.81, 2.94 | 1.58, 1.66 | 3.44, 3.55 | 3.09, 3.62 |
| That, with the fifth power of stretch and less weight for crowds* | | 1.57, 1.65 | 3.44, 3.80 | 3.12, 3.77 |
| **Three gaps in place of two** | 2.68, 2.76 | 1.58, 1.62 | 2.87, 3.03 | 2.70, 3.04 |
| Four gaps* | | 1.61, 1.73 | 2.93, 3.05 | 2.95, 3.62 |

I had expected the weights to be what `many-builds` needed. They meet its aim, but only at the cost of rows that they were not tuned on.

## A shorter jam

A jam that ends 2 s after its last sign, and not 6 s, gained nothing: `collapse` had 1.91, 2.48 for 1.91, 2.44, and `collapse-slow-lines` 1.71, 2.60 for 1.70, 2.64. It was not kept.
A jammed link carries next to nothing, so nothing shows that it has healed. Recovery at once needs a probe of the link's rate that is small enough not to bury refusals. That was not built.

## Where it ended

This is the code with three gaps, which also has later rules for a console's own line. New seeds count from 131284199. No figure here is from real processes.

| Aim | Usual seeds | New seeds | Verdict |
|---|---|---|---|
| `crowded-nodes`: 1.45, 3.0, with no refusal | 1.36, 2.66 | 1.37, 2.55 | Held |
| Under 5% dropped there | 6.0% | 5.6% | Missed. Word of a cut and slow leaves take about 3 s, but I did not count how much of the loss is theirs |
| The same in a lower-effort class: 1.3, 2.6 | 1.28, 2.44 | 1.34, 2.39 | The median missed on new seeds |
| `many-builds`: 1.2, 1.65 | 1.13, 1.62 | 1.14, 1.86 | The p99 missed on new seeds, where 1.42 is possible and not 1.32 |
| The worst of 60 on a swing, against line and link: 1.4 | 1.35 | 1.34 | Held |
| Neighbours keep what they would beside TCP | Cubic 118%, video 98%, BBR 90%, and 86% beside one console | | Missed |
| Recovery at once from a collapse | All finish, with 1.92, 2.42 | | Missed: the test of 5 s still fails |
| `changing-morning` no worse than 1.09, 1.18 | 1.09, 1.18 | | Held |
| `shared-homes` no worse than 2.11, 2.27 | 2.10, 2.29 | | About the same |
| `four-groups` no worse than 1.14, 1.74 | 1.16, 1.65 | | About the same |

No limit of physics is known to forbid any of the misses. These were not traced:

- `lower-effort` ended at 1.82, 13.8, where its trial had 7.02. The fixed floor does not wholly mend it.
- The p99 of `cubic-neighbours` is 2.60 and that of `video-neighbours` 2.70. Before edges cut links, they were 2.12 and 2.05.
- On the new seeds of `60-on-a-swing`, one console got nothing that it needed for 21 s. The run showed no broken promise.
