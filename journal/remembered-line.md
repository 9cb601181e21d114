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

@@FIGURES@@

## What each rule gained by itself

These are from tuning seeds, and each compares two builds that were made one after the other.

| Rule | Case | Before | After |
|---|---|---|---|
| A line that was seen idle is searched only every two minutes, and only trains may lower it | `bbr-stays` with a memory, worst of 4 | 3.13 | 2.10 |
| No Follow for 15 s after sharing, and a stricter test of a failed lull | Cubic on a queue of 20 ms: seeds of 24 in which it keeps under 35% | 2 | 0 |
| With slow leaves, small layers are left before a larger one is joined | A game's late seconds, with a memory | 12.2% | 6.7% |
| Evidence of a queue outlasts the opening and closing of layers, and no lull begins under a link's part | A home's TCP in the worst tenth, with a memory, on 3 crowded seeds | 15 to 27% | 37% |
| Lasting loss behind a policer is tested at half of the line | Cubic that came first: seeds of 12 under 30%, with a memory | 6 | 1 |
| Loss on a line that was lately lossless is not the line's own | Cubic that comes later, in the 5 seeds that have it | 13 to 45% | 19 to 46%, and 4 over 30% |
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
