# The paces of sweeps, and how a console rides them

## The problem

[The first sweeps](sweeps.md) had one pace, 225 Mbit/s, and a console counted on only three quarters of each dwell. So no slow disk could beat a stretch of 1.41 at 300 Mbit/s.
At 100 Mbit/s that slack cost as much as a sweep gained, so consoles wrote everything twice, and the slower drives missed their targets. A generation that a dip spoiled cost a quarter of a lap.

The simulated table could not show that last cost. At `scale=40` a title has 31 generations and a dwell lasts a minute, so a dip of 3 s spoils nothing. One download at the true size takes minutes of CPU.
So plans and rules were first compared in a model of 950 generations (f7be8e70), which has the table's drives and lines and an ideal rate controller. Its second form calls the client's own `Outlook`.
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

## Results

**A real `get` of 48 GB** to the hard disk of `tidecast-bench`, at 300 Mbit/s on one core, took **1.52**, against a target of 1.55. It wrote 1.10 titles, read 1.09, and waited 29 s at the end. It took 180 MiB, which misses 128.
That is one run on a busy machine, of a build without the last rules. The drive was busy for 96% of it, or 1.96 s for each generation, so **the drive is now the limit, and no pace would do better.**
After ten minutes the writes had kept up with the fast sweep, and the read-back had done half. The line carried 1.39 titles, so the console later changed pace or collected gaps. It kept no log.

These are the simulated table's two drives of each kind, with seeds from 0. They and the crowds below were played before the last rule, which tops up nearly whole generations from a part.

| Mbit/s, disk | Before | After | Target |
|---|---|---|---|
| 100, hard disk | 1.19, 1.30 | 1.10, 1.15 | 1.2 |
| 100, eMMC | 1.18, 1.32 | 1.14, **1.37** | 1.3 |
| 300, hard disk | 1.43, 1.50 | 1.19, 1.41 | 1.55 |
| 300, eMMC | 1.50, 1.73 | 1.33, 1.74 | 1.9 |
| 940, hard disk | 4.47, 4.53 | 3.74, 4.40 | |
| 300, hard disk, relay | 1.05, 1.06 | 1.05, 1.05 | 1.15 |
| 300, eMMC, relay | 1.06, 1.42 | 1.05, **1.42** | 1.35 |
| 940, hard disk, relay | 1.99, 2.73 | 1.99, **2.73** | 2.6 |

Rows with a relay have 24 GB. Their two misses can't hold, since one write and one read take those drives 1.41 and 2.65. At 100 Mbit/s, the slower eMMC's decode is about as long as the slow dwell.
A third pace mends that in the model, but costs eMMC 6% on changing lines.

A real `get` of 1,100 MiB to a hard disk at 400 Mbit/s took **1.89**, 1.84 and 1.84 on a busy machine. It took 2.07 before, and should take under 1.85.

**In the lab,** `scenarios/extra/sweeps.toml` kills the sender under four slow disks. Every copy was right and no promise broke, but both runs missed its 1.9. In the first, three consoles took 1.39 to 1.41, and one eMMC took **3.08**, with 29 s of decodes at its end.
In the second, which was short of CPU, all took **2.4 to 3.2**. A lab console solves only after it has waited for its disk, so its decodes may outlast a dwell. That was not confirmed.

These are the model's mean and worst with the final rules, on 16 seeds that nothing was tuned to.

| Mbit/s, line | Hard disk | eMMC |
|---|---|---|
| 100, calm; Wi-Fi | 1.11, 1.18; 1.17, **1.27** | 1.20, 1.29; 1.24, 1.27 |
| 200, calm | 1.12, 1.12 | 1.16, 1.29 |
| 300, calm; Wi-Fi | 1.21, 1.38; 1.28, 1.51 | 1.47, 1.71; 1.48, 1.71 |
| 300, dips; pauses | 1.40, 1.48; 1.33, 1.50 | 1.64, 1.85; 1.52, 1.71 |
| 300, wandering | 1.50, **1.70** | 1.57, 1.75 |
| 300, steps and Wi-Fi | **1.60, 1.82** | 1.69, **1.95** |
| 300, quick steps | **1.74, 1.82** | 1.80, 1.89 |
| 150, steps and Wi-Fi | 1.27, 1.48 | 1.31, 1.45 |

Parts alone beat the last row, at 1.17 and 1.22, and a hard disk's quick steps, at 1.63. The model flatters parts, but the choice between the two is probably still too eager there.

In crowds, cells are median and p99, before and then after. The first row also predates the rule to board at most a second early.

| Crowd | Hard disk | eMMC | SATA | NVMe |
|---|---|---|---|---|
| `40-on-1Gbit-relay` | 4.95, 15.9; 4.07, 14.0 | 4.10, 13.7; 3.74, 12.5 | 1.31, 1.85; the same | 1.12, 1.22; the same |
| `12-on-2.4Gbit-relay` | 1.48, 4.01; **1.55, 4.61** | 1.43, 4.07; 1.28, 3.64 | 1.12, 1.26; 1.12, **1.63** | 1.09, 1.15; 1.09, **1.22** |
| `12-on-a-deep-swing` | 3.00, 8.80; 2.87, 8.59 | 2.62, 6.75; **2.98**, 6.96 | 1.34, 1.72; 1.31, **1.88** | 1.14, 1.66; 1.18, 1.66 |

Sweeps now borrow the first channel's room while no fast line wants it, which lets them open on 1 Gbit/s. On the deep swing, borrowing made no clear difference.
On 2.4 Gbit/s, two paces probably take room that parts had. That price was accepted, since the slowest download there fell from 4,224 s to 3,720 s.
Edge unicast on the deep swing rose from 0.17% to 0.45%. A console that gains nothing for 4.5 s fetches a block, and at that scale it idles for much of a dwell of two minutes. A real dwell is too short for that.

## What forbids more

- **A line that keeps changing.** A sweep's pace is fixed, so a generation is prepared for a low rate, and a faster spell is wasted on the ride. With a low of half the line, that and headers come to about 1.35, and gaps add the rest.
  Twenty sweeps gained only 4% on ten. A change of channel for each generation would follow any line, but takes about 240 joins and leaves a minute.
- **curl's 1.05 on a hard disk.** A generation's spans lie all over the file, and the file is read back. Only a relay sends it in order.
- **Plain lanes were not built.** They would spare the seeks on a clean line. On Wi-Fi, nine generations in ten meet a spell of loss that 1% of parity can't mend, and would be read again. [The stand-in](sweeps.md#against-light-parity) took 2.3 to 2.9 there.
