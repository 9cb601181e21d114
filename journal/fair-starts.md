# A fair start beside another download

## The problem

The three parts of [giving way](giving-way.md) landed again as f9c6f989, 68c6a358 and 232b2672. Rows that share a line, and gateways of four groups, were still worse than in 0.4.
The table's usual 3 or 4 seeds hid most of it, so those rows were played on 12 to 16 seeds from 500, beside eb1f8a04, which has 0.4's controller.

**Two of the faults were the price of a quick first climb.** It can end within a third of a second, which is too short a look to be sure that a line is idle.

| Fault | Change | Before | After | 0.4 |
|---|---|---|---|---|
| The climb met only what BBR left, and the console kept to half of that for 30 s | A queue that crowds nothing out, and returns after a cut within 12 s of the climb, starts a search | `bbr-stays`, worst: 6.37 | 3.34 | 3.11 |
| A line that carries every layer showed no congestion, so the console never looked for a rival | Light loss at the top ends the climb as congestion does. A lull is true only if the rival had been seen | Cubic's least share: 5.6% | 38.5% | 47.2% |
| Half of the slowest line passed for Wi-Fi's basic rate, and the trial of unicast made the console forget the rival | Routes are told the line's whole rate | Cubic's least share: 9% | 29% | Not played |
| A gateway of four groups dropped the next part's joins, so the console fell back on unicast and climbed afresh | It waits for such a gateway's leaves | `lines/four-groups`, worst: 1.30 | 1.19 | 1.16 |
| After a search, a join waited for leaves that were then never timed, so no lull was allowed | It gives way by leaves alone | One `video` seed of 60: 2.11 | 1.43 | Not played |
| Behind a policer, a rival seemed gone as soon as the console had given way | It keeps half, and tries the whole every few seconds | | It takes more than its share in 3 seeds of 12 | In 11 of 12 |

Over the table's lines and homes, the p99 fell by 1.1% and the median did not move. Nearly all of that is `bbr-stays`.
The policer's rule costs one seed of `lossy` 4%, and the stricter lull costs `video` 0.8%. The four usual seeds of `second-title` now have a wait of 9 s and 51 refusals. That was not traced, and 16 other seeds don't show it.

## Wrong guesses

| Guess | What happened |
|---|---|
| The speed of trains shows that the first climb found too little | Those lines hand packets over in batches, so their trains have no speed. |
| Any second cut soon after the climb should start a search | A steady flow of 5% then started one too, and cost 8.7%. |
| A small gateway's change of part needs no extra price once it drops no joins | Without the 5 s, the mean of `lines/four-groups` rose from 1.122 to 1.131. With 20 s it stayed the same. |

## Against the targets

Simulated rows give the median and p99, on seeds from 500 unless they say otherwise. Over the table's links, the p99 fell by 3.9% and the median rose by 0.3%, with no row clear of chance.
Both comparisons of the table span a few other changes to routes. The real homes ran on a busy machine, and all but the last of them before the mend for lines that carry every layer.

| Target | 0.4 | Now | Verdict |
|---|---|---|---|
| `changing-morning`, simulated on seeds from 0 | 1.09, 1.22 | 1.09, 1.18 | Held |
| A fiftieth of `implosion`, likewise | 1.10, 1.12 | 1.10, 1.11 | Held |
| `shared-homes` | 2.11, 2.26 | 2.09, 2.28 | Level in stretch. **Missed** in unicast, 0.32% against 0.03%, and in the worst rival, 4% against 39%. In seed 511 the edges cut a healthy backbone to 31 Mbit/s |
| `lines/four-groups` | 1.11, 1.16 | 1.12, 1.19 | **Missed** by 1 to 3%. Each change of part waits 2.1 s for leaves |
| `lines/four-groups-steps` | 1.16, 1.39 | 1.18, 1.30 | The mean is level |
| `links/four-groups` | 1.16, 2.00 | 1.20, 1.76 | The p99 held, and the median **missed** by 3% |
| No game's packet takes over 100 ms, in a real home | 340 ms | 91 to 94 ms in three runs | Held. With slow leaves it **missed**: 512 ms, in 4 s of the start |
| Under 1.25 times what a video leaves, with no segment over 4.5 s | | 1.18 to 1.23, and 2.7 to 3.4 s | Held in three runs. The slowest segment in 60 simulated homes took 12 s |
| A stopped console frees its line | It kept all | Channels take nothing after Ctrl-Z or a freeze | Held. One whose link goes down **keeps 48.6 of 50 Mbit/s**, as only the router can end that |
| 100 MB at 1 Gbit/s in under 3 s | | 1.7 to 1.9 s | Held |

The start's overshoot is unchanged. `lines/wander` has a median of 1.14 on its four seeds, where 0.4 has 1.09, and was not traced.
