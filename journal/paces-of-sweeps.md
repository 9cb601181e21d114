# The paces of sweeps, and how a console rides them

## The problem

[The first sweeps](sweeps.md) had one pace, 225 Mbit/s, and a console counted on only three quarters of each dwell. So no slow disk could beat a stretch of 1.41 at 300 Mbit/s.
At 100 Mbit/s that slack cost as much as a sweep gained, so consoles wrote everything twice, and the slower drives missed their targets. A generation that a dip spoiled cost a quarter of a lap.

The simulated table could not show that last cost. At `scale=40` a title has 31 generations and a dwell lasts a minute, so a dip of 3 s spoils nothing. One download at the true size takes minutes of CPU.
So plans and rules were first compared in a model of 950 generations (MODELCOMMIT), which has the table's drives and lines and an ideal rate controller. Its second form calls the client's own `Outlook`.
Its cells below are means of 8 to 16 seeds, as hard disk / eMMC.

## What decides the pace

A hard disk takes about 0.95 s to write a generation's 48 spans, and 0.55 s to read them back. eMMC takes 1.4 and 0.55 s. The write must fit in a dwell, and the read-back can wait.
A line that is slower than the pace takes the difference from the parts first, and wastes nothing by that. **So a pace has to suit the disk, and not the line.** I had expected to need a pace for each range of lines.

A channel's ID has room for 16 channels, which leaves ten sweeps. Each pace that is added therefore lengthens the wait for a missed generation.

| Sweeps, by Mbit/s | Calm: 100 | 200 | 300 | 940 | 300: Wi-Fi | Dips | Steps and Wi-Fi |
|---|---|---|---|---|---|---|---|
| None | 1.13 / 1.19 | 1.69 / 1.97 | 2.43 / 2.86 | 7.5 / 8.9 | 2.44 / 2.86 | 2.37 / 2.79 | 1.66 / 1.92 |
| 4 at 225, as before but with new rules | 1.14 / 1.15 | 1.21 / 1.25 | 1.41 / 1.44 | 4.4 / 4.5 | 1.41 / 1.44 | 1.81 / 1.81 | 1.71 / 1.73 |
| 4 at 270 | 1.13 / 1.14 | 1.27 / 1.39 | 1.17 / 1.36 | 3.7 / 4.3 | 1.25 / 1.46 | 1.53 / 1.53 | 1.62 / 1.68 |
| 10 at 270 | 1.11 / 1.15 | 1.15 / 1.38 | 1.17 / 1.40 | 3.7 / 4.4 | 1.24 / 1.44 | 1.41 / 1.45 | 1.52 / 1.64 |
| **6 at 270, 4 at 215** | 1.10 / 1.18 | 1.13 / 1.15 | 1.17 / 1.40 | 3.7 / 4.4 | 1.24 / 1.43 | 1.37 / 1.44 | 1.54 / 1.66 |
| 6 at 300, 4 at 225 | 1.10 / 1.15 | 1.12 / 1.18 | 1.18 / 1.45 | 3.4 / 4.4 | 1.31 / 1.45 | 1.34 / 1.63 | 1.50 / 1.66 |
| 5 at 340, 5 at 240 | 1.11 / 1.21 | 1.12 / 1.23 | 1.31 / 1.41 | 3.3 / 4.4 | 1.32 / 1.41 | 1.55 / 1.57 | 1.50 / 1.62 |
| 5 at 270, 3 at 215, 2 at 165 | 1.10 / 1.11 | 1.12 / 1.24 | 1.19 / 1.41 | 3.7 / 4.4 | 1.24 / 1.45 | 1.47 / 1.62 | 1.62 / 1.76 |

The first three rows boarded early, and the last has a slower read-back and the final rules. With those, the bold row has 1.38 / 1.60 on dips and 1.61 / 1.66 on steps.
The slow pace became 210, since at 215 the slowest hard disk took 1.34 at 100 Mbit/s. It now takes 1.15.

## The rules

| Rule | What it gave in the model |
|---|---|
| Take whichever channel lowers the remaining time fastest | 1.63 to 1.78 for a hard disk on steps, however it was tuned. It boards in the middle of runs, and leaves gaps |
| **Board where a run of prepared generations begins** | 1.50 to 1.62 |
| Ride each part as soon as it is prepared, so that its read-back overlaps the next | 1.17 at 100 and 1.25 at 200, against 1.10 and 1.13. The last ride always waits for its sweep |
| **Prepare everything first, unless a dwell can already bring all that any generation lacks** | The figures above |
| Judge the line by its last minute | 1.28 on steps at 100 Mbit/s, where parts alone give 1.14. Each fast spell made sweeps seem worth it |
| **Judge it by its last ten minutes** | 1.15 there, but 1.59 and not 1.54 at 300 |
| Skip short runs, skip runs that use little of a dwell, or board early in a fast spell | Under 1% each, so all three went |

The margin of a dwell is now the measured loss, three standard deviations of Wi-Fi's spells, and 1%. That is 2% on a calm line and 11% on Wi-Fi. A failover is no longer always covered. It leaves one generation short, which comes at the end.

Three more faults showed only in the simulation.

- **A slow eMMC took the fast pace, and got 2.53.** Its timed write said that it would just keep up. Estimates now get 15% on top, and the console times its decodes and changes pace if they are longer. That drive gets 1.72.
- **A part was left before its largest generations were prepared,** since generations differ by a span. Their dwells then fell short.
- **The disk's own cap was taken for a slow line.** With parts closed, a hard disk holds channel 0 to 140 Mbit/s, so it prepared for a line of that rate. With 40 on 1 Gbit/s its median was 5.67, and 4.07 once this was mended and a ride could begin at once.

RESULTS
