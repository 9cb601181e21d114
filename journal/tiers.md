# Which channels a narrow link opens

## The problem

A title's channels add up to about 11 of the fastest lines. On a link with room for 2 or 3, the worst console took 1.4 to 1.7 times
what its line needs, though the link could carry any one line twice over.

A console takes each segment once, and can't finish before the slowest of them has come round. So the best use of a narrow link is one
brisk channel for each segment. Tiers that only add channels spend most of it on slow ones that were opened on the way.

## What was measured

In `plan_model --open`, over five networks: the median and p99 of time over the wire-rate ideal.

| Room, in fastest lines | 1.5 | 2 | 2.5 | 3 | 4 |
|---|---|---|---|---|---|
| **Tiers that add, by worth** | 1.21, 2.12 | 1.14, 1.70 | 1.10, 1.49 | 1.09, 1.37 | 1.06, 1.22 |
| Tiers that add, and skip to the brisk channels | 1.29, 2.41 | 1.14, 1.86 | 1.10, 1.31 | 1.08, 1.28 | 1.06, 1.23 |
| Tiers that replace channels with faster ones (5753393) | 1.16, 1.66 | 1.12, 1.39 | 1.11, 1.28 | 1.09, 1.26 | 1.07, 1.18 |

A ranking by a formula for each line's finish did worse than the first row in all eleven forms that were tried.

Replacing won everywhere in the model, and for 48 GB on lines of 25 to 1,000 Mbit/s it took the p99 at four lines from 1.81 to 1.19. So it was
built in full. In the simulation, where crowds arrive and rates change, it lost:

| `shared_link`: median, worst | Halved | Shallow | Metro |
|---|---|---|---|
| **Adding** | 1.37, 1.85 | 1.46, 1.89 | 1.38, 1.78 |
| Replacing | 1.63, 2.11 | 1.58, 2.15 | 1.50, 2.01 |
| Replacing, and shedding the old tier's channels at once | 1.57, 2.09 | 1.57, 2.20 | 1.49, 1.86 |
| Replacing, and letting anyone join a channel that flows | 1.51, 2.18 | 1.60, 2.26 | 1.41, 1.81 |

Each change of tier left the link full of the old tier's channels, which their members had to finish, so the new tier's could not be
joined. On a steady link of three lines it won only if the tier was fixed from the first console: 1.19, 1.31 against 1.18, 1.43.

A plan with 18 segments and a single channel for each gave 1.08, 1.18 at 2.5 lines. It was not taken, as it has no lower tier to fall back
to when a second title comes.

## Filling the rest by unicast

A narrow link is often a third idle while consoles wait for a lap. Making unicast cheaper for their last blocks made things worse, since a
whole crowd orders them at once and then waits for them:

| Percent of the time that 1% of the object must save | Narrow | Halved |
|---|---|---|
| **10** | 1.18, 1.44, with 0.1% unicast | 1.47, 2.04, with 2.0% |
| 4 | 1.16, 1.38, with 0.8% | 1.44, 2.31, with 3.5% |
| 1.5 | 1.31, 2.15, with 4.9% | 1.65, 2.71, with 6.7% |

## Why adding stays

It is the only one that does not lose when things change. Replacing is the better design for a crowd that holds still for many laps, as at
full size, and would be worth taking up again with tiers that change at most once a lap. A code over whole segments would remove the
problem, as any channel of a segment would then be of use at any moment.
