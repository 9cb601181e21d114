# Many titles, few takers and old gateways

Lab figures are single runs on a shared 32-core machine. Model figures are from `examples/plan_model`, median / worst.

## Rare titles crawled

This section is from when the fleet had one budget. [Sharing each link](link-allocation.md) replaced that, and the cheaper price for
unicast went with it.

`extra/dozen-titles` had a p99 stretch of 2.8 to 3.0, nearly all of it unused line at the end, on titles held to tier 0.
The first guess was that they got too little of the budget. `plan_model --open`, which closes tiers, showed that the
covering was at fault: for 64 MiB at 8-24 Mbit/s, tier 0 cost 2.7 fastest lines and still gave 1.57 / 2.30. Its largest
segments come round once in the slowest line's download, so nobody can finish sooner. And the ranking, by seconds off a lap for
each bit a second, favoured small segments, though only the longest lap counts.

| Covering | 64 MiB: rate, stretch | 16 MiB: rate, stretch |
|---|---|---|
| Each segment's slowest | 2.7, 1.57 / 2.30 | 0.9, 1.72 / 2.95 |
| The same and a tier or two, by the old ranking | 3.6, 1.06 / 1.32 | 1.6, 1.27 / 2.72 |
| Brisk channels in place of the slowest | 2.8, 1.08 / 1.67 | 1.4, 1.33 / 1.83 |
| **The slowest, and brisk channels as tier 1** | 2.8, 1.08 / 1.81 | 1.6, 1.27 / 1.83 |

A brisk channel comes round within the fastest line's download. Putting them in tier 0 gave p99 1.57 in the lab, but raised
the rate that can never be closed: a dozen titles at 9-60 Mbit/s no longer fitted their budget. Opening every title's tier 1
before anything else failed the test that busy titles get more, so its claim counts four times instead.

A title with ten takers seldom has two on one short channel, so its last blocks cost the backbone the same either way. While
such a title has closed tiers and unicast has room, its consoles fetch whatever saves more time than it takes. Offering that to
every title was not tried: in a large crowd each block by unicast is a copy that a channel would have shared.

| `extra/dozen-titles` | p50 | p99 | Worst | Unicast | Offload |
|---|---|---|---|---|---|
| Before | | 2.8-3.0 | | | |
| Brisk channels in tier 0 | 1.13 | 1.57 | 1.95 | 0.30% | 6.46 |
| **Tier 1, cheap unicast, fewer segments** | 1.12 | 1.49 | 1.63 | 1.08% | 6.40 |

The last row's three changes were not measured apart. Its channels peaked at 722 Mbit/s against a budget of 675, as leeway
shrinks only once the budget is passed. The backbone dropped nothing.

## Old gateways

With 4 groups and a 2 s leave, logs showed seconds of joins that all failed before a second sign confirmed the slow leave,
then a fall back to unicast, a back-off for loss that the leaves had caused, and a costly trial of a fifth group.
Mending those was not enough, as the model gave 1.45 / 1.76 even when told of the slow leave from the start: each of 30 segments
holds a group for 2 s after it ends. A toll on dropping a channel changed nothing. Fewer segments did:

| Segments, for 64 MiB at 8-24 Mbit/s | Plain | 4 groups, 2 s leave | Joins |
|---|---|---|---|
| 30 | 1.047 / 1.07 | 1.45 / 1.76 | 39 |
| 24 | 1.046 / 1.08 | 1.36 / 1.60 | 34 |
| **17** | 1.052 / 1.10 | 1.30 / 1.54 | 25 |
| 12 | 1.064 / 1.14 | 1.24 / 1.40 | 18 |

Segments are now limited to about the square root of the blocks, which leaves objects of 720 blocks or more as they were.

A gateway that forgot its groups cost 1.2 s of every channel. Joining them afresh after 0.2 s leaves smaller holes, but the
planner still chases each one with short stays that bring duplicates.

| Median / worst | Old gateway | Forgetful |
|---|---|---|
| Before (these two crowds alone) | 1.62 / 2.08 | 1.35 / 1.54 |
| Earlier signs, and joining afresh (alone) | 1.53 / 1.81 | 1.22 / 1.61 |
| And fewer segments (all of `extra/homes`) | 1.37 / 1.56 | 1.23 / 1.43 |

## One taker

Bytes that three edges sent for one console's 120 MB, in two downloads of 2.2 s each:

| Rule | Times the object |
|---|---|
| Channels run on for 2.5 s, unused keys are kept for 1 s or more | 6.3, 4.6 |
| They run on only if the member's connection ended | 3.9, 1.9 |
| **And a console leaves before it closes, and gives keys back after 0.3 s** | 1.3, 1.4 |

The 2.5 s was there for slow leaves, which was a mistake: a console that has left reads nothing more. Only one that is moving
to another edge needs it.

## Narrow links: no gain

With room for 2.2 fastest lines, the model's worst console takes 1.50. Of 32 shapes (8 to 16 segments, tapers of 3 to 14,
steps of 2 and 3), the best gave 1.34 there, and was worse on another narrow network or after a pause. A ladder gave 1.41, but
1.99 after a pause, against 1.66. The plan was left as it was then. [Tiers](tiers.md#a-lean-plan-for-narrow-networks) has the one that followed.

## A later correction

The simulation's hostile seed 20 then failed: behind a gateway with 4 groups and a 2 s leave, a console took 42.6 s against
25.3 s. Its joins failed at 4.8, 5.9 and 6.8 s, and all counted as one sign, so it learnt of the slow leave only at 13 s.
Each failed join that is a second after the last now counts.

## Old gateways again

With 4 groups, each of 21 segments idles a quarter of the line for 2 s, which no schedule avoids. A segment that takes less line than that
now goes by unicast, one at a time. In the simulation, 48 MiB at 6-18 Mbit/s, 24 to 64 consoles:

| | Median | Worst | Unicast |
|---|---|---|---|
| Before | 1.49 | 1.80 | 2.2% |
| Small segments by unicast, if that saves twice their time | 1.40 | 1.70 | 2.9% |
| If it saves their time | 1.33 | 1.59 | 6.6% |
| **The same, and the [cheaper last blocks](last-blocks.md#a-cheaper-price-for-those-far-behind)** | 1.33 | 1.45 | 10% |
| If it saves 0.6 of their time, without those | 1.30 | 1.54 | 12% |

Three ideas gave nothing: planning for slow leaves as soon as the limit of 4 shows, a toll on dropping channels, and eight times
the search. Two faults turned up: unicast took the room of channels that were still leaving, and overflowed the line; and a console
whose slowest channel came back after its gateway forgot it stayed on unicast to the end.

With 16 groups and a 2 s leave, the first overflow is now believed at once: 1.39 / 1.70 became 1.25 / 1.39.
