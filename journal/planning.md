# Working out what a release needs

## The problem

An operator had only a table for one case, and it assumed less repair than we measured.

## The options

| Option | Verdict |
|---|---|
| Formulas | They can't say when homes finish on a link that is full for part of the time, which is the question that matters |
| The simulation or the lab | Neither holds two million consoles on one machine |
| **The crowd as a fluid, on links divided by the edges' own function** | Chosen. Like consoles share one rate, so the work goes with the links and not the crowd |

## Checked against the lab

The scenarios are `scenarios/extra/plan-*.toml`, one run each. `plan` got the same links, crowd, lines and arrivals. Each cell is its figure, and then the lab's.

| | `plan-narrow` | `plan-unicast` | `plan-relays` |
|---|---|---|---|
| Half complete, s | 81, 80 | 89, 88 | 80, 81 |
| 99% complete, s | 151, 147 | 155, 160 | 150, 154 |
| Median stretch | 1.14, 1.11 | 1.15, 1.13 | 1.15, 1.13 |
| p99 stretch | 1.96, 2.00 | 4.27, 4.53 | 3.44, 3.45 |
| Consoles at once | 225, 230 | 317, 319 | 278, 281 |
| Backbone, Mbit/s | 7.5, 7.0 | 67.8, 69.9 | 29.0, 29.1 |
| A region, Mbit/s | 6.7, 6.7 | 36.4, 43.5 | 17.0, 23.1 |

A link's load in the lab is its busiest second, and the regions' is the mean of theirs. **Where a few dozen homes take unicast, that second is well above the fluid's
peak**, so `plan` misses 15% there. We take that for chance and for connections' bursts, which a larger crowd evens out, and have not shown it.

## What we got wrong

The first model let homes below a full relay take the rest of their lines from the edges. In a first run, with half the crowd, its p99 was 2.83 where the lab had 3.74: a console
stays with a relay that serves it at all, and the edges sent only 6% of those homes' bytes. Leaving the edges out gave the right times, but a backbone of 5 Mbit/s where the lab's
peaked at 29. So what full relays turn away now counts in links' loads, and not in consoles' times. The run above is a fresh one, but the last step was made after seeing it.

## Chance, and relays' places

The regions' peaks were 16 and 27% low, so the plan now adds the spread of homes among links, as a binomial's standard deviation (803671e). Our first try added two, and was 19 to 30% high in `plan-unicast`. One was chosen after seeing that.

Relays then stopped sending homes to the edges in most runs, and the plan gave five times their load. A console stays with a relay that serves it at all, so only those beyond its places now load the links above (270c13a).
Seed 7 and the smaller relays were run after that change. Each cell is the plan's error.

| | Seeds | Times | Stretch: median; p99 | Backbone | A region |
|---|---|---|---|---|---|
| `plan-narrow` | 42, 3, 7 | -1 to +3% | +2 to +4%; -1 to -2% | +7 to +8% | -1 to 0% |
| `plan-unicast` | 42, 3, 7 | -4 to +2% | +1 to +2%; -4 to -9% | -1% | +2 to +6% |
| `plan-relays` | 42, 3 | -3 to -5% | +2 to +3%; -9 to -12% | -4 to -5% | -2 to -5% |
| `plan-relays` | 7 | -1 to +5% | 0%; +1% | **-81%** | **-77%** |
| The same with relays of 35 Mbit/s | 7 | 0 to +13% | +1%; +15% | -1% | +10% |

`plan-relays` has 54 homes for each relay's 55 places. In four of its seven runs so far, homes went to the edges all the same and filled the backbone for a time, and in three none did. Why was not traced.
No single figure is within 15% of both, and the plan gives the lower.
