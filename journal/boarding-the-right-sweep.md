# Boarding the right sweep

**Problem.** A hard disk on 300 Mbit/s took a stretch of 1.95 for 1.2 GB, where the target is 1.58, and the rival takes 1.50. The simulation of 48 GB had said 1.54. The drive was busy for only 44% of the real run, so it was not the limit.

## What the real run showed

A console's log had five causes. None shows at `scale=40`, where a dwell lasts a minute, so the simulated figures here are at `scale=1`.

| Cause | Remedy |
|---|---|
| The timed write had a journal's seeks in it, and gave 75 MB/s for a drive of 100 | The second timing writes over the first, and gives 85 |
| A line was taken for Wi-Fi until many clean seconds had outweighed that. It counted on 89% of a dwell | That guess now fades as the chance does that Wi-Fi has shown no spell of loss, which takes about 3 s |
| A slower pace was boarded if it cost under a fifth of a lap more. That allows for the wait for a better sweep, but a first ride can begin anywhere | A first ride takes the best pace |
| A generation that had over 1 MiB of prepared rows in memory kept their age while its dwell came. So it was the first to be written, its decode read it again, and that made the next one late too | A buffer counts as new whenever 2 MiB of its rows come in a run, which only a sweep brings |
| Large writes of rows lay in the page cache until a sync. That sync met the first decode, the download paused, and it missed several dwells | Writes of 1 MiB or more go to the disk at once |

A console also prepares on channel 0 now, unless that would give it small writes. The parts took five changes of channel, and neighbours share them less.

## What each gained

These are the median and worst of six simulated drives, with 1.2 GB. The columns add up.

| Home | Before | The planner's three | And runs renew | And the model's timing as the real one |
|---|---|---|---|---|
| Hard disk, 300 | 1.70, 2.17 | 1.60, 2.12 | 1.60, 1.66 | 1.60, 1.66 |
| Hard disk, 400 | 1.76, 2.30 | **2.25, 2.64** | 1.70, 2.25 | 1.70, **2.59** |
| Hard disk, 940 | 3.70, 6.43 | 3.70, 6.43 | 3.51, 3.78 | 3.51, 3.75 |
| Hard disk, 300 on Wi-Fi | 1.76, 2.13 | 1.70, 2.22 | 1.70, 2.22 | 1.70, 2.22 |
| Hard disk, 200 | 1.47, 1.55 | 1.46, 1.53 | 1.45, 1.53 | 1.41, 1.53 |
| eMMC, 300 | 1.93, 2.13 | 1.80, 2.13 | 1.74, 2.13 | 1.74, 2.13 |

The planner alone made one row worse, since it prepares more, and prepared rows set off the fourth cause. The slowest drive at 400 now takes the fast pace, and falls behind it. Allowing a decode 20% more than its estimate, and not 15%, gave that row 2.25 again. But eMMC's worst was then 2.33, with other changes too, so I left it.

The last remedy was seen only with real programs. The case of 1,100 MiB at 400 Mbit/s took 1.87 and 1.91 without it, and 1.57 with it, on a busy machine. It must take under 1.85.

## What it costs elsewhere

These are rows of the table, with 48 GB, on the seeds for tuning. Calm lines did not change.

| Row: median, worst | Hard disk, before | After | eMMC, before | After |
|---|---|---|---|---|
| `changing-lines` | 1.60, 1.74 | 1.55, 1.68 | 1.99, 2.08 | 1.75, 2.12 |
| `dips` | 1.49, 1.63 | 1.52, 1.63 | 1.58, 2.09 | **1.82**, 2.03 |
| `wifi` | 1.53, 1.58 | 1.45, 1.59 | 1.48, 2.01 | 1.54, 2.01 |
| `12-on-2.4Gbit` | 1.79, 4.53 | 1.67, 4.59 | 1.77, 3.91 | 1.51, **4.18** |
| The same with a relay | 1.79, 5.52 | 1.67, **6.23** | 1.94, 4.32 | 1.61, **4.94** |

SATA's median in the first of those crowds rose from 1.18 to 1.26. I did not trace the worse cells.

## The short dwell, with real programs

A hard disk on 300 Mbit/s took 8 GB over a link of 400, which left it channel 0 for over nine tenths of the title. Its copy was right. That one run, of a development build on a busy machine, took **2.71** and 128 MiB, against a target of 2.6. Two writes and two reads allow 2.2.
The drive was busy for 79% of it, and the download often paused for a sync. A dwell's writes have 740 kB there, which is just too little to go to the disk at once. To lower that bound is the next thing to try.

The audit now knows the dwell, by the manual's formula. Only two vectors test that, since no audited title is long enough.
