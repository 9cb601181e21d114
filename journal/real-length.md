# A benchmark of the real length

## The problem

A 48 GB download lasts from 7 minutes to 4 hours. The standard scenarios last a few minutes on steady lines, and the simulation's
longest object was 80 MB. So nothing measured what a changing line costs, and 0.2.0 looked near its floor. The first run of the real
length gave a stretch of 1.5 and a quarter of the bytes by unicast, on a line whose rate merely steps.

## Options

| Option | Outcome |
|---|---|
| The lab, with real sockets | It runs in real time, so one seed of one slow line takes hours |
| Scale time too | Key epochs, probes, leaves and TCP's rounds would then be out of proportion to the disturbances, which is the very thing to be measured |
| A model at the level of blocks | It is fast, but has no controller in it, and the controller is where the stretch is lost |
| **The simulation, with bytes and rates divided and time left alone** | Chosen. The real client, edge, QUIC and ciphers, at 10 to 30 CPU seconds a home |

Scaling has two known biases. Control traffic is not scaled, so unicast is overstated by up to the scale. A scaled line has fewer
packets in each of the controller's samples, so it is noisier. `--scale 1` has neither, and costs ten times as much.

**The object is zeros.** It then needs no memory but its hash tree, and every coded row is zeros too. The product needs no switch: edges
check their rows and consoles prove fetched blocks and every tag as usual. Only the decode is replaced. At first a generation decoded as
soon as every column had as many symbols as it has rows. That hid the decodes that come up short, which happen 0 to 3 times in a scaled
download, so the real solver now runs on the rows' ids (3% of the run's time).

**Stretch is judged against the scenario's own supply:** the integral of the narrower of line and link, with half the line beside another
download and nothing during a pause. A console that takes more than half beside TCP can therefore score under 1.

**Beside a rival the line loses one packet in a million.** At the usual 0.05%, Cubic can't pass about 33 Mbit/s at a round trip of 20 ms,
so any console would have looked unfair.

## Speed

What was changed in the simulation: faults are played from a sorted agenda (a crowd on wandering lines has tens of thousands), sockets
are queues and no longer trees, a measured run opens no packet a second time, and the checks of rows of zeros are worked out once.
These were made together, and not timed apart. In the profile that is left, the simulation's own functions are under 5%. The rest is
the product: about a third AES-GCM and GMAC, a tenth copying, and a tenth making rows. A sender seals nearly three times what a lone
console opens, as it sends every layer within that console's reach. A hook to skip those would save about a third, and was not added,
since it would be product code that only a benchmark uses.

## 0.2.0 (02b85f4)

The benchmark is that of c0c3575, whose product code is 02b85f4's. Stretch includes 24 s to read the file back at 2 GB/s. Lines are 100 to
1,000 Mbit/s. Seeds start at 100. The first eleven rows have six runs each, the next twelve have three, and crowds have one run at a scale of 20.

| Case | Stretch: median, worst | Unicast %: mean, most | Silence, s | Changes a minute: median, most | Link: Gbit/s, drops % | Rival %: mean, least | Queue, ms |
|---|---|---|---|---|---|---|---|
| `calm` | 1.10, 1.14 | 0.10, 0.14 | 0.7 | 2.5, 6.8 | 0.39, 0.00 |  | 0.1 |
| `pauses` | 1.20, 1.39 | 6.19, 9.83 | 3.1 | 12.1, 34.3 | 0.39, 0.00 |  | 0.2 |
| `killed` | 1.12, 1.15 | 0.88, 3.23 | 6.2 | 10.8, 20.5 | 0.39, 0.00 |  | 0.1 |
| `steps` | 1.50, 2.18 | 25.62, 32.26 | 5.7 | 14.8, 44.1 | 0.38, 0.00 |  | 5.6 |
| `wander` | 1.64, 1.79 | 26.23, 36.04 | 5.0 | 16.5, 42.6 | 0.27, 0.00 |  | 7.0 |
| `wifi` | 1.20, 1.25 | 0.81, 2.82 | 1.7 | 6.5, 27.3 | 0.39, 0.00 |  | 0.4 |
| `old` | 1.12, 1.19 | 0.21, 0.70 | 5.0 | 3.6, 9.9 | 0.39, 0.00 |  | 0.1 |
| `steps+wifi` | 1.66, 2.59 | 24.44, 26.56 | 5.7 | 29.2, 138.9 | 0.38, 0.00 |  | 8.6 |
| `steps+old` | 1.56, 1.78 | 21.76, 27.90 | 5.8 | 13.0, 31.5 | 0.38, 0.00 |  | 9.3 |
| `cubic` | 1.51, 1.60 | 19.17, 31.89 | 5.6 | 27.0, 50.3 | 0.39, 0.00 | 57, 46 | 54.3 |
| `bbr` | 1.44, 1.70 | 18.32, 22.28 | 5.0 | 20.0, 54.1 | 0.39, 0.00 | 55, 50 | 13.3 |
| `dips` | 3.29, 3.99 | 38.16, 59.46 | 5.7 | 15.7, 65.1 | 0.48, 0.00 |  | 4.9 |
| `lossy` | 1.27, 3.26 | 1.83, 4.63 | 2.7 | 12.3, 49.8 | 0.48, 0.00 |  | 0.1 |
| `bad-wifi` | 1.51, 1.59 | 21.03, 18.51 | 4.8 | 41.2, 90.5 | 0.49, 0.00 |  | 0.7 |
| `steps+bloated` | 1.46, 1.55 | 21.48, 27.12 | 4.6 | 21.0, 41.1 | 0.48, 0.00 |  | 13.7 |
| `steps+shallow` | 1.44, 1.67 | 23.97, 25.25 | 4.4 | 30.8, 54.9 | 0.46, 0.00 |  | 1.3 |
| `policed` | 1.14, 1.15 | 1.53, 0.24 | 1.7 | 4.8, 6.8 | 0.48, 0.00 |  | 0.0 |
| `steps+policed` | 1.51, 1.78 | 33.94, 26.13 | 5.7 | 59.1, 93.0 | 0.49, 0.00 |  | 0.0 |
| `capped` | 1.18, 1.25 | 80.06, 80.50 | 1.5 | 72.7, 169.1 | 0.48, 0.00 |  | 0.7 |
| `cubic+stays` | 1.10, 1.53 | 1.26, 2.35 | 5.5 | 15.6, 108.8 | 0.32, 0.00 | 51, 47 | 106.8 |
| `bbr+stays` | 0.99, 2.35 | 3.78, 10.80 | 4.6 | 2.5, 123.1 | 0.29, 0.00 | 53, 45 | 22.4 |
| `reno+stays` | 1.14, 1.16 | 1.09, 1.38 | 4.2 | 19.4, 60.7 | 0.33, 0.00 | 48, 46 | 94.5 |
| `steps+line=25-100` | 1.68, 1.90 | 41.38, 43.76 | 5.8 | 6.3, 7.5 | 0.06, 0.00 |  | 14.6 |
| `consoles=20+link=2500` | 1.17, 1.25 | 0.86, 4.21 | 4.6 | 1.2, 4.5 | 2.09, 0.01 |  | 0.1 |
| `consoles=20+link=1200` | 1.29, 2.67 | 9.98, 16.51 | 5.7 | 6.9, 38.4 | 1.16, 0.26 |  | 0.6 |
| `consoles=20+link=600` | 2.84, 5.51 | 8.87, 25.16 | 6.3 | 5.5, 25.0 | 0.58, 0.18 |  | 4.0 |
| `swing+consoles=20+link=1200` | 3.50, 9.19 | 22.28, 31.31 | 30.6 | 34.2, 76.0 | 1.11, 8.54 |  | 6.9 |
| `swing+consoles=60+link=1200` | 6.52, 16.27 | 11.82, 20.64 | 81.1 | 29.3, 49.9 | 1.19, 13.66 |  | 3.8 |
| `deep+consoles=20+link=1200` | 5.21, 10.41 | 22.78, 31.48 | 33.0 | 39.9, 57.0 | 1.11, 14.18 |  | 5.0 |
| `collapse+consoles=20+link=1200` | 2.15, 3.83 | 21.96, 39.08 | 20.4 | 17.7, 51.8 | 1.16, 2.79 |  | 1.2 |
| `swing+old+consoles=20+link=1200` | 3.20, 8.14 | 23.62, 31.79 | 46.4 | 14.4, 20.4 | 1.17, 8.53 |  | 8.9 |
| `swing+steps+consoles=20+link=1200+edges=5` | 2.34, 5.12 | 30.08, 39.09 | 5.9 | 45.4, 66.9 | 1.10, 1.26 |  | 9.9 |
| `swing+consoles=21+link=2500+titles=3+edges=3` | 2.47, 4.36 | 32.91, 49.42 | 4.7 | 48.2, 71.9 | 2.35, 1.88 |  | 1.3 |

Promise 3 broke in the five crowds whose silence is over 10 s. In four of them an edge also refused an honest console as `Misbehaved`.

The first run of the last row gave 213% unicast and a console that never finished. That was the benchmark's fault: all three titles had
the number 0, and so the same groups. The row above is from c0c3575 with that mended.
