# Finding a crowded link's room, and sharing it

## The problem

When neighbours fill an access link, a layer stays on it while any console holds that. Some consoles keep the link overflowing while most back off, and each takes the link's queue for its own line's, or for another download.
In the [table](table-baseline.md), `crowded-nodes` had a median stretch of 1.94 and a p99 of 5.59, where 1.13 and 2.14 are possible. It dropped 10.4% and gave 3,758 refusals.
[Two earlier estimators](congested-links.md) had cut a healthy backbone, so a few bad lines or liars had to be harmless.

Figures are from the simulation unless they say otherwise. A pair is the median and the p99. "One link" is 30 consoles of `crowded-nodes`, with their worst stretch.

## The design

[The manual](../docs/internals/links.md) describes it. Witnesses lower a link's room, one console's trial raises it, and it expires. Consoles sit out the congestion that the edges claim.

Trials were chosen over letting the room grow until the link overflows. Growth overfills a link for over 3 s each time, since word and slow leaves take that long, and costs every console two messages.
A trial by a console with quick leaves overfills it for a third of a second, costs nothing if it fails, and reads a tripled room in about 2 s. Growth remains as the way in which an estimate expires.

## The steps, in order

Each row has all the changes above it, so a gain is that of the change on top of those.

| Change | `crowded-nodes` | Dropped | Refusals |
|---|---|---|---|
| None | 1.94, 5.59 | 10.4% | 3,758 |
| Witnesses, trials, patience, and sharing by stretch. The room is the median share times the load | 1.50, 3.68 | 5.7% | 1,125 |
| Worse trouble overrides a verdict that stands, and has a ration of reports of its own | 1.45, 3.44 | 5.5% | 241 |
| Witnesses must lose much the same share. **This was wrong** | 1.49, 4.54 | 5.7% | 1,949 |
| Instead they must see much the same queue, and the fastest say how much gets through | 1.44, 3.55 | 5.0% | 1,204 |
| Open layers count only while held, word of a cut cools the breaker, and a start is no testimony | 1.35, 2.91 | 5.0% | 0 |

## What I guessed wrong

- **"A full link takes the same share from everybody."** It does not. A sender emits its layers in order, and a queue that drops at its tail then drops mostly the highest. On a link that carried 24% of its load,
  thirteen witnesses got between 25% and 93%. Their median cut the link to three times its room. What they do share is the delay, within a millisecond or two. With the shares weighted by the cube of each witness's rate,
  the worst console of `deep-swing`'s seed 0 went from 1.85 to 1.41 times what line and link allowed, and drops from 9.1% to 2.2%.
- **"A witness should speak only of a rate that it has carried calmly."** On a link that is full before they come, consoles are never calm. They take the queue for the path and the loss for their line's, and no verdict came for minutes.
  One link, at a third of its rates, had 3.33 and 7.38. Once testimony went by raw samples and stood until the next report, it had 1.88 and 4.02.
- **"Testimony should expire quickly."** It counted for 1.5 s and was repeated every 3.2 s, so witnesses that were out of step never made two thirds. Now a verdict voids what was said before it, and nothing else does.
- **"A console whose leaves are not known to be slow can make quick trials."** Each slow one then overfilled the link for 2 s to find out. Now only those that have shown quick leaves count as quick.
- **"Each edge can vote on each branch by itself."** With half of every node's homes lying, some edge always had a majority of liars in each node, and the backbone was cut. A test found it. Edges now add up counts before anybody votes.
- **"A trial that gains confirms the new room."** One that ends at the console's own line says only that the link has that much. Such trials held a healed link at 15 of 48 Mbit/s for 25 s. Now such an estimate starts to grow after 3 s.

## Bad lines and liars

In `bad-homes` all eight homes have Wi-Fi's loss, a line that changes, and a BBR download. An early version cut their healthy link from 15.6 to 0.3 Mbit/s, one verdict after another. These rules end that:

- A verdict is *firm* only if most witnesses see the same queue. Others count only as the first in a minute, as one of two after a firm one, or if the last cut took away two thirds of the loss.
- Loss with no queue at any witness never begins a cut.
- A first verdict of under 9% loss waits for a second. Three equal lines that were each 5% over full had looked just like a link.
- No cut goes below what some witness has just received.

## The lower-effort class

| Tried | `crowded-lower-effort` | `lower-effort`; neighbours keep |
|---|---|---|
| Nothing | 1.78, 4.08 | 3.38, 16.5; 66% |
| No cut at all, with consoles told to sit the loss out | 1.57, 2.92 | 3.60, 19.1; 83% |
| Cuts to 125% of the room, and quick growth | 1.51, 2.95 | 3.40, 16.4; 82% |
| Cuts as on any link, word that lasts 16 s, a breaker that waits, and little unicast | 1.36, 2.63 | 2.15, 8.22; 100% |

Loss is harmless to a coded stream, but not to a slow console: it gets only that share of its line, where a cut would leave it all. It could hold more than its line to make up for that.
I did not build it, since it would then overfill its home whenever the link recovered, and its own loss would keep the verdict alive.

Where neighbours react, they starve the class for seconds. That tripped the breaker, which turned to unicast, which is in the ordinary class and starved the channels for good.

## A fault in the table

The simulation planned `many-builds` for its narrowest link, where a fleet with a map plans for its widest path. Lines of 90 Mbit/s therefore had layers of 29, and a stretch of 3 whatever the division. The baseline's p99 of 3.32 includes that.

## Where it ended

"After" is 7238fc29. It also has parts, sweeps, [leaving multicast](leaving-multicast.md) and the later rules for a console's own line, so not every change in a row is this work's. Each row was played once, on its usual seeds.

| Row | Before | After | Also |
|---|---|---|---|
| `crowded-nodes` | 1.94, 5.59 | 1.38, 2.90 | Drops 4.3%, with no refusal |
| The same from seed 3660691849 | | 1.47, 2.99 | Drops **5.8%**, with no refusal |
| `crowded-lower-effort` | 1.78, 4.08 | 1.30, 2.46 | |
| `many-builds` | 1.10, 3.32 | 1.15, **1.87** | The aim was 1.65. "Before" has the table's fault |
| `60-on-a-swing` | 1.17, 1.87 | 1.12, 1.66 | Against line and link, the worst went from 1.57 to 1.29 |
| `deep-swing` | 1.21, 3.49 | 1.17, 2.52 | |
| `collapse` | 1.98, 2.67 | 1.89, 2.38 | All finish |
| `collapse-slow-lines` | 1.86, 2.93 | 1.69, 2.64 | All finish |
| `changing-morning` | 1.09, 1.18 | 1.09, 1.18 | Control packets went from 49.5 to 48.0 a minute |
| `four-groups` | 1.14, 1.74 | **1.16, 1.80** | |
| `shared-homes` | 2.11, 2.27 | 2.10, **2.76** | Control packets went from 49 to 67, and unicast from 0.03% to 0.58%. An earlier build with only this work had 2.28 |
| `lower-effort` | 3.38, 16.5 | 1.92, **18.0** | Neighbours keep 100%, where they kept 66%. An earlier build with only this work had 8.22 |
| `cubic-neighbours` | 1.41, 2.12 | 1.34, **2.37** | Neighbours keep 120%. Control packets went from 41 to 57 |
| `bbr-neighbours` | 1.33, 3.13 | 1.35, 2.21 | They keep **92%** |
| `video-neighbours` | 1.61, 2.05 | 1.48, **2.70** | They keep 99% |
| `one-among-neighbours` | 1.87, 2.32 | 1.83, 2.30 | They keep **87%**, as before |

The rows that got worse were accepted because the crowded rows gain far more. Their causes have not been traced.

**Real processes fell short.** One lab run had the first three links of `crowded-nodes`, which are harder than most, with 90 consoles and 3 edges on 7 busy cores. All finished with no refusal and no broken promise.
The median was 1.60, the three worst were 5.56, 3.80 and 3.19, and about 10% was dropped. The simulation gave such links 1.64 and 3.51, and 4%. The old program was not run beside it.
The worst console had a fast line and the smaller title.

## Faults that the pinned seeds showed

- A jam's own delay made most reports of a trip over 5 s late, and the edge took those for trips that its own pause had caused. It then told consoles to start again. Now it discounts them only if it did sleep.
- After a jam a console searched for its line afresh, which took up to 10 s. Now it resumes at the rate that it had found.
- One chance dip in a queue taught a console that its leaves were fast.
- One answered probe ended the faster probing before a silence of 10 s, even if loss then took the whole handshake.

## What to try next

- Run the lab with `--console-logs`, to find why it drops twice what the simulation does. Then trace `shared-homes` and the tail of `lower-effort`.
- Let a cut stand in for a jam when it leaves each console 10 kbit/s or more. Consoles on the two deepest collapses needed 6 to 19 s after the link healed, before they kept their lines' rates.
- In `many-builds`, consoles that have never been given their line's rate all look equally late. On a sample, half the cost of a change and less weight for crowds gave 1.81 in place of 1.94.
- Finer layers, probes that all make together, and layers that decay were not tried. The state Overflow is still needed where a link has under three homes.
- An edge's CPU and heartbeat bytes were not measured again.
