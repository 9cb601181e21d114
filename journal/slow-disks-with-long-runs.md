# Slow disks with long runs

## The problem

With the read-back at the end, a hard disk took a stretch of 1.67 at 300 Mbit/s and 5.14 at 940, and eMMC 1.99. One write and one read allow 1.44, 2.35 and 1.48. On a crowded link, which leaves only channel 0, a hard disk took 3.5.
The figures here are simulated, with 48 GB at `scale=80`, and are medians of three drives unless a table says otherwise.

## Where a hard disk's time goes

| Mbit/s | The line's ideal, s | Until the last packet | Read-back | The least |
|---|---|---|---|---|
| 300 | 1,280 | 1,420, which is a lap of the sweep | 550 | 1,350 for the line, with headers |
| 940 | 409 | 840, the same | 545 | 545 for the disk to write |

So the sweep's pace is all that can be won, while the whole file must be read after its last write.

## The planner and the paces

| Step | Hard disk: 300 | 300, steps | 940 | eMMC: 300 | 300, steps |
|---|---|---|---|---|---|
| Before | 1.67 | 2.02 | 5.14 | 1.99 | 2.48 |
| [Long runs](long-runs.md) | 1.60 | 1.57 | 5.00 | 1.98 | 1.96 |
| No read-back in the estimates, and [shared memory](shared-memory.md) | 1.60 | 1.67 | 5.00 | 1.69 | 2.22 |
| Paces of 480, 290 and 210 | 1.54 | 1.70 | 3.39 | 1.60 | 2.16 |
| Ranked by risk, as built | **1.54** | **1.67** | **3.39** | **1.63** | **2.17** |
| Target | 1.58 | 1.58 | 3.5 | 1.65 | 1.9 |

The slowest eMMC of the three takes 2.03 at 300, where it took 2.98. A slow pace of 240 gave it 1.84, but the usual eMMC then settled for that pace too, or lost on steps.

Every pace above the line's rate promises the same time, since preparing makes up the difference. So a hard disk on 300 Mbit/s took the pace of 480, and wrote a third of the title twice. Sweeps are now ranked with their preparing counted twice, and any overrun of a dwell three times.
A narrower tolerance made that worse: 1.73 on a calm line. A console also left a ride for a faster pace once its generations were partly filled, which wrote 1.56 titles and ended no sooner. It now leaves only for a slower pace, or one that needs no preparing.

**Changing lines miss their targets, and lost some of what long runs gave them.** Ten settings of tolerance, gain, weights and paces gave 1.61 to 1.78 on a hard disk and 2.00 to 2.57 on eMMC, with no pattern that three drives could show. Parts alone gave 2.30 and 2.32.
eMMC waits about 500 s for decodes after its last packet there, so it either rides too fast a pace or falls back to parts. That was not traced. The wrong estimate had favoured slow paces by accident.

## The short dwell on channel 0

Each row was of the next of 954 generations, so 56 MiB of buffers gave writes of 120 kB. The lowest 520 Mbit/s now stay on each generation for 20 ms. These are two drives each, on channel 0 alone, with a first form of the schedule:

| Home | Each row of the next | Short dwell | Titles carried |
|---|---|---|---|
| Hard disk, 300 | 3.52, 3.96 | **2.18**, 2.53 | 1.17, then 1.09 |
| eMMC, 300 | 3.40, 4.18 | **2.51**, 3.28 | 1.16 in both |
| NVMe, 300, dips and Wi-Fi | 1.18, 1.21 | 1.18, 1.20 | 1.07, then 1.09 |
| NVMe, 940 | 1.25, 1.29 | 1.24, 1.28 | 1.07 in both |
| SATA, 100, steps | 1.20, 1.20 | 1.20, 1.20 | 1.09 in both |

That form took the generation from the time alone. A layer whose lap has a whole number of rows would then give the same generations one more in every lap, which is up to a quarter on a slow line. So the extra rows move on by the golden ratio.
Slow layers dwell too, since their stray rows would each be a write. Summary consoles in the lab count as if there were no dwell.

A second pass on the console's own disk, which sorts rows in two steps, would need no change to channels. By arithmetic it gives about 2.1, but it needs a second tier in the scratch file, and was not built.

## What they cost a link

Twelve mixed homes, two seeds, at `scale=160`. Cells are the median and the worst, without the new paces and the dwell and then with them.

| Link | All | Hard disk | eMMC | SATA | Titles carried |
|---|---|---|---|---|---|
| 1 Gbit/s | 1.59, 9.83; 1.48, 9.48 | 2.04, 9.83; 2.02, 9.48 | 3.06, 8.23; 2.94, 7.94 | 1.28, 1.67; 1.27, 1.67 | 1.26; 1.26 |
| 2.4 Gbit/s | 1.40, 5.55; 1.37, 5.29 | 1.51, 5.28; **1.65**, 5.29 | 1.53, 5.55; **1.77**, 3.94 | 1.16, 1.52; 1.16, **1.66** | 1.11; 1.13 |

The dwell adds no packet. The faster sweeps take room that parts had on 2.4 Gbit/s. Crowds gain far less from the dwell than a lone home does, and this scale is too coarse to say why.
