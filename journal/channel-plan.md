# Shrinking segments on harmonic rates

## The problem

The goal is a p99 stretch of 1.15. Headers and parity take about 1.07, and a budget of 98.5% of the line another 1.015,
which leaves the packing of channels into a line about 5%. The starting design's striped classes lost 5 to 8% at the median
and 18 to 24% at worst: with one lap time for all stripes, the last pass is part empty.

A carousel can be joined at any moment. If no two stripes overlap, a download is therefore strip packing: each stripe is a
rectangle, rate by lap time, and the line is the strip. Offering each stripe at several rates lets the console pick the
rectangle's shape, and the rates of one stripe sum to only 1.5 times its fastest.

## What was measured

All figures are from `examples/plan_model`: time over the wire-rate ideal, median / worst, on 256 MiB and lines of 9 to
60 Mbit/s unless stated. Samples are 30 to 60 consoles, so a worst case moves by several points from seed to seed.

**Segments against one carousel for each line speed** (`--ladder`), on the same backbone and with the final planner:

| | Plain | 2 s leave | Pause | Kill | Line halves | Joins, all cases |
|---|---|---|---|---|---|---|
| Ladder, 27 rungs | 1.048 / 1.12 | 1.07 / 1.17 | 1.16 / 1.68 | 1.16 / 1.44 | 1.17 / 2.38 | 5 |
| 30 segments, 88 channels | 1.030 / 1.05 | 1.12 / 1.29 | 1.07 / 1.21 | 1.09 / 1.31 | 1.11 / 1.19 | 48 |
| Ladder, 32 MiB at 2-4 Mbit/s | 1.040 / 1.09 | 1.06 / 1.11 | 1.12 / 1.87 | 1.11 / 1.26 | 1.04 / 1.72 | 4 |
| Segments, the same | 1.035 / 1.05 | 1.15 / 1.19 | 1.08 / 1.19 | 1.09 / 1.24 | 1.13 / 1.22 | 43 |

The ladder wins where leaving is slow, and it needs one group. It loses the headline and any disturbed download. It stays
as the plan for small limits on channels. A hybrid of overlapping stripes was not built.

**How the rates relate.** The first guess was that rates should be as unlike as possible, so they were spread by the golden
ratio (a2c3c2d). That was wrong. Channels then end one at a time, and the console must find one channel for the one hole.
With lap times in powers of one step they end together, and the whole line is packed afresh. With the same early planner:

| Rates | Plain | 4 groups | 48 GB at 700-1000, plain |
|---|---|---|---|
| Golden ratio, step 3 | 1.051 / 1.11 | 1.062 / 1.10 | 1.085 / 1.29 |
| Harmonic, step 2, 20 segments | 1.031 / 1.05 | 1.043 / 1.07 | 1.045 / 1.14 |
| Harmonic, step 3 | 1.032 / 1.04 | 1.055 / 1.09 | 1.044 / 1.12 |
| Laps in powers of 2, step 4 | 1.040 / 1.07 | 1.070 / 1.15 | 1.039 / 1.13 |

Steps 2 and 3 are close. Step 3 has fewer channels for the same segments, and leaves rate for more segments.

**How many segments.** From 28 to 36 segments, with the first 30 to 80 times the last, the plain median stays within 1.028 to
1.030. More segments make each channel slower, which hurts gateways with 4 groups. When the link has room for only 2 to 4
times the fastest line, 8 to 14 segments and a taper of 8 to 16 did best. `Shape::candidates` is a line through these points.

**Rehearsal** (638217e). On small links, neighbouring shapes differ by 10% and more at worst, so `derive` raced some 30
shapes through the console's scheduler. It took up to 0.26 s a title and chose worse plans than a fixed shape (1.034 / 1.06
against 1.029 / 1.04): a short search flatters plans with few segments. Ten times the search took 1.1 s and reached
1.031 / 1.06. It was removed. Small links remain the weak spot: 1.10 / 1.53 at twice the fastest line.

## Tiers

Closing a segment's fastest channels keeps the plan whole, and a console makes up the rate with more groups. So tiers need no
channels of their own. [Tiers](tiers.md) has how well a partly open title packs.

## Closer laps, for slow leaves

With 2 s leaves the first plan, a step of 3 and 30 segments, needed five or six rounds, and each cost 2 s. The title's rate can be
spent on many segments or on close laps, and the first search had scored only fast leaves. From the model, on 192 MiB and lines of 25 to 200
Mbit/s with 2 s leaves, at the same total rate:

| Step | Segments | Median | Worst |
|---|---|---|---|
| 3 | 30 | 1.245 | 1.36 |
| 2 | 18 | 1.157 | 1.27 |
| 1.41 | 12 | 1.099 | 1.15 |
| 1.26 | 8 | 1.081 | 1.12 |

Few segments are large, so the gap that a pause leaves takes long to come round. On 48 GB a late pause cost 1.50 with 12 segments, and 1.11 with 24.
The count therefore grows with the square root of the download's time, from 12 to 26, and the step is whatever the rate then allows.

Blocks of 256 KiB on slow lines would have halved the parity, but they took old gateways from 1.121 to 1.136 in the simulation. A channel is joined in
mid-block, and that block has to come round again.
