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

## A lean plan for narrow networks

Where no link is wide, a title needs no channels for wide links. It gets one brisk channel for each segment, and slower ones only to fall back
to (c085f68). The median and the worst of 40 consoles on a steady link, over 8 seeds:

| Room, in fastest lines | 2 | 3 | 4 | 5 | 7.5 |
|---|---|---|---|---|---|
| The usual plan | 1.28, 1.66 | 1.17, 1.43 | 1.12, 1.34 | **1.12, 1.23** | **1.09, 1.17** |
| The lean plan | **1.20, 1.41** | **1.16, 1.26** | **1.16, 1.25** | 1.16, 1.25 | 1.16, 1.27 |

So it is used up to 4.5 lines. Using it up to 10 took `shallow` and `metro` from about 1.8 to 1.3, but only because their channels then happened
to fit the fallen link. In the lab, where they just did not, `shallow-link` still got 1.81. And every console on a healthy link would pay for it.

With the lean plan for all its titles, and [catching up](catching-up.md), `dozen-titles` got a p99 of 1.19. But a title is planned when it is published,
and the fleet does not know then how many others will share a link with it.

## The first of a crowd

A title that was planned for wide links did far worse on a link of three lines than the lean plan did, though it has much the same channels.
Tiers were costed for the consoles present. So the first few found all of them open, and their channels then filled the link for a lap.
The worst of 40 consoles, without catching up:

| Room, in fastest lines | 2 | 3 | 4 |
|---|---|---|---|
| Costed for the consoles present | 1.92 | 1.60 | 1.39 |
| **Costed for a large crowd from the start** | 1.75 | 1.38 | 1.30 |
| Brisk channels ranked first, costed for those present | 2.22 | 1.58 | 1.38 |
| Brisk channels ranked first, costed for a large crowd (4fccd9d) | 1.49 | 1.29 | 1.33 |

Four consoles in a village must not pay for a crowd that never comes, so the fleet expects the crowd that arrivals at the present rate would build up.
Leaving the first arrival out of that rate gave 1.67 against 1.24: one console's channels are enough to do the harm.

Ranking brisk channels first is the better design for a steady link, by about 0.2. It lost 0.1 to 0.2 on links that fall, and gained nothing
in `dozen-titles`, so it was taken out again (b0c94ca).

## Filling the rest by unicast

A narrow link is often a third idle while consoles wait for a lap. Making unicast cheaper for their last blocks made things worse, since a
whole crowd orders them at once and then waits for them:

| Percent of the time that 1% of the object must save | Narrow | Halved |
|---|---|---|
| **10** | 1.18, 1.44, with 0.1% unicast | 1.47, 2.04, with 2.0% |
| 4 | 1.16, 1.38, with 0.8% | 1.44, 2.31, with 3.5% |
| 1.5 | 1.31, 2.15, with 4.9% | 1.65, 2.71, with 6.7% |

[Catching up](catching-up.md) has the design that works.

## Why adding stays

It is the only one that does not lose when things change. Replacing is the better design for a crowd that holds still for many laps, as at
full size, and would be worth taking up again with tiers that change at most once a lap. A code over whole segments would remove the
problem, as any channel of a segment would then be of use at any moment.
