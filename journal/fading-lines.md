# Riding a line that fades

## The problem

A quarter of all homes have Wi-Fi that turns multicast into unicast. In the large run their p99 was 1.25 to 1.28 times the fluid bound, for a target of 1.15.
That Wi-Fi draws a new rate about every second, from the top 30% of its range. A console cut at each fall, and could afford a probe only every few seconds, so it sank to the bottom of the range.
It also took a second fall in a row for another download, and kept to half for 3 s. In one trace, those cost about 10% and 7%.

## Options

| Option | Verdict |
|---|---|
| Follow faster | No. A probe takes about five joins and leaves, and a gateway should bear one a second |
| Hold the top rate | Not built. Loss costs a coded channel nothing, but the queue would always be full |
| Fill the rest by unicast | Not built. A tenth of a quarter of all bytes is more than the edges have |
| Ask the system whether the interface is wireless | Not built. It would spare the first 10 to 20 s, but a video on Wi-Fi would still need the rules below |
| Hold one rate, which has a queue for half of the time | Chosen, as the state Ride |

Three measurements that each find the line changed, at most 9 s apart, start a ride. It goes on while queues grow and fall quickly at a constant rate.
A queue that stands for 3.5 s gets the usual test by cutting, and a download that shows itself at half of the line ends the belief.

## The steps

These are simulated homes with that Wi-Fi, and downloads of about 130 s, on tuning seeds.

| Step | Median | Worst of 18 or 24 |
|---|---|---|
| Before | 1.24 | 1.34 |
| A first ride, which two standing queues in a row ended | 1.17 | 1.22 |
| The belief lasts for a time, and failed lulls count as falls | 1.16 | 1.32 |
| A calm half of the line leads back to the ride, and a ride with no queue to a probe | 1.14 | 1.18 |
| The three mends below | 1.14 | 1.19 |

| What went wrong | Mend |
|---|---|
| What a short link leaves one title looks like fading. One console rode at 2.3 of its 14 Mbit/s for a minute | No ride begins below a link that is short or full |
| Probes that found nothing new kept old falls alive, so a line that drifts every 10 s was ridden, and was 1.7% slower | Only changes count |
| Cubic on a queue of 20 ms fails lulls just as fades do, and kept 25% of the line | A failed lull counts only on a line that has lately moved. It keeps 44% |

On six fresh seeds, with 36 downloads, the median went from 1.23 to 1.15, the second worst from 1.35 to 1.24, and the worst from 1.57 to 1.28. So most such homes are within 15% of the bound of 1.06, and the slowest are not.
`lone/converting-air`, whose downloads take about 30 s, went from 1.16 to 1.15 on the reporting seeds, with a p99 of 1.41 for 1.47.

## What it costs

A game on such Wi-Fi was late in 11% of its seconds, where it had been in 8%, though its worst lag fell from 420 to 200 ms. Beside Cubic on that Wi-Fi, the other download's worst share went from 25 to 24%, and a video's quality from 96.0 to 95.5%.
Those were measured before the last of the three mends.

## The limit

A rate that has a queue for half of the time is about 4% under the line's mean, so a perfect ride has a stretch of about 1.12. A download of 30 s ends soon after the ride begins, and gains little.
Where the air loses up to half of its rate, half of the line can have a queue too. The console then still takes that for another download.

## The other homes that were slower than in 0.6

- **Wi-Fi that batches** was traced, and not mended. A rate is measured over a window that holds a part of a batch, so a line of 80 Mbit/s read as 106 and then as 66. Each step of the first climb also takes two batches. That costs about 3 s. Windows should end where batches do.
- **Beside a video,** the median of `homes/video` went from 1.31 to 1.25 on the reporting seeds. The slowest is as it was, and the video's longest segment took 4.8 s for 3.9.
- **Housemates** went from a median of 1.47 to 1.28, which is within chance. Neither they nor **BBR**, which did not move, were traced.

These changes dealt the seeds of `recovery` anew, and two of a test's twenty then kept to half of their lines for 15 to 20 s, with no ride. One had counted a link's loss as failed tries of a policed line, so below a crowded link those are now 10 s apart at most. The other is the known issue of slow recovery.
