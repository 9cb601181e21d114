# Judging links and rate control by a generator

## The problem

The table's `crowded-nodes` had a p99 of 2.66, while a study of 0.6 found 3.65 on freshly drawn links with the same bound. Rate control had been fitted to the table. The study's generator and ledger were scripts and patches, and its ledger read the controller's states, which the next design removes. Five faults of homes had been measured on the real programs, and the simulation could play only two of them.

## The design

- **Random links are words of a case,** such as `crowded-links`. A seed gives the text of a lab scenario, which then goes the way of `lab=`. Building the structs directly would have been shorter, but text lets `table --scenario` hand any seed to the lab.
- **The ledger is a chain of limits.** Each is charged what it takes off those before it, and the rest is divided by the fate of each packet. Everything is linear in bytes, so batches and the wait for keys cancel out, where clipping at zero would have counted them as loss.
- **What was dropped from the study's ledger.** It told an edge's low estimate from room that was not opened, and named the console's state. Those are now `closed` and `unjoined`. Room that is open is read from `ChannelStatus` on the wire, which is the one message that the ledger depends on.
- **Seeds from 1,000,000 are for reporting.** A comparison pairs each figure seed by seed, with Student's t.
- **A target is met only by more than its margin.** Two seeds of real length gave a tail of 1.02 ± 0.32, and my first version said that this met 1.10. That row now has no target.

## Is it the study's generator?

Over 400 seeds of each of four kinds, I compared the means of 15 properties, such as homes, sizes, rates, queues and room. The largest difference among those 60 was 2.6 standard errors, and the next 2.1.
On the study's own seeds, from 500, lone homes give 1.09, 1.16 and 1.28 for its 1.09, 1.16 and 1.29. Videos and Cubic at a fifth of real rates keep 83% and 94%, for its 82% and 94%.

## The baseline

These are of e148c9e9, whose rate control is 0.6's, from `table --targets --report`. A margin is that of the seeds' mean at 90% confidence. The study drew other seeds.

| Figure | Seeds | Here | The study |
|---|---|---|---|
| Crowded: tail over the bound's | 16 | 1.23 ± 0.11 | 1.29 |
| Median, p99; the bound's | | 1.38, 3.14; 1.11, 2.12 | 1.38, 3.65; 1.09, 2.12 |
| Dropped by the links | | 5.0% ± 1.5 | 5.0% |
| A home's other download keeps, in the worst tenth | | 23% ± 3 | 23% |
| The median console's gain over the rival | | 8.9 ± 1.4 | 6.9 |
| Several titles: tail | 8 | 1.65 ± 0.31 | 1.51 |
| Median, p99; the bound's | | 1.30, 4.34; 1.18, 2.20 | 1.36, 4.19; 1.19, 2.49 |
| Over 10% slower than with the rival | | 15% ± 9 | 12% |
| Full from the start: tail; p99; dropped | 4 | 2.19; 9.9; 18% | A p99 of 6.87, on one link |
| Titles of 24 GB: tail | 2 | 1.02 ± 0.32 | 1.31 |
| A wide link: median, p99 | 4 | 1.12, 2.42 | 1.12, 2.29 |
| Random neighbours keep | 6 | 112% ± 16 | 95% |
| At a fifth of real rates: videos; Cubic | 8 | 90% ± 7; 100% ± 7 | 82%; 94% |
| Back after a collapse: the median console; the slowest | 4 | 13 s; 25 s ± 8 | 10 to 22 s; 32 to 37 s, in the lab |
| A lone home: calm; changing; Wi-Fi that converts | 8; 16; 16 | 1.09; 1.14; 1.18 | 1.09; 1.16; 1.29 |

One console of 248 on the full links did not finish in 600 s.
Seeds differ more than the targets do: the crowded tail ranges from 0.87 to 1.85. So a design is best judged against another on the same seeds, and a target with `--times 4`. A tail can be under 1, since the bound gives a home's other download half of the line and a console may take more.

| The slowest twentieth's stretch | Crowded | The study | Several titles | The study |
|---|---|---|---|---|
| Mean, and the bound's | 2.67, 2.04 | 2.80, 2.02 | 2.82, 1.58 | 2.89, 1.67 |
| `home`, `headers` | 0.80 | 0.89 | 0.06 | 0.07 |
| `link`, `titles` | 0.40 | 0.29 | 1.28 | 1.10 |
| `closed`, `gaps` | 0.10 | 0.21 | 0.32 | 0.53 |
| `unjoined`, `unwanted` | 0.45 | 0.49 | 0.11 | 0.15 |

## Homes

| Home | Median stretch | Largest entry | The real programs |
|---|---|---|---|
| Reordering, by unicast | 8.3, and 15 on the tuning seeds | `unicast` | About 20 |
| Reordering, by multicast | 1.10 | `headers` | 1.33 |
| Doubled packets | 2.11 | `unwanted` | 1.95 to 2.08 |
| Slow joins | 1.13, with 72% by unicast | `unjoined` | 24 to 100% by unicast |
| Leaves that stop acting | 2.11 | `unwanted` | Over 2.7 |
| A poor family | 26 | `unicast` | 11% after 50 s, or about 27 |
| A policer; batches; few groups | 1.09; 1.17; 1.13 | | |
| Housemates | 1.41 | `unjoined` | |
| A television, which loses 0.44% | 1.27 | `home` | |

**My first model of stuck leaves was too harsh.** It gave 5.1, with up to 232 s of silence. Each step of the clock sends its multicast first, so an overfull line dropped all unicast. The two are now mixed while a home is unheard, as they are on a full link, and the same seeds give 1.5 at the median and 4.2 at worst.

**Slow joins show only at real rates.** At `scale=4`, 3% came by unicast where `scale=1` gave all. I did not trace why.

**The choice of family is a model.** The resolver is not part of `Client`, so the simulated console copies its rule: IPv6 first, and IPv4 after 1.5 s with no answer. A change to that rule must change `Console::start` too. Tunnels by HTTPS are off in these rows, and are not TCP in the simulation, so they can't show a move from QUIC to HTTPS.

## What it costs

The baseline took 1,671 CPU seconds on a busy machine. Without the titles of 24 GB, and with more seeds of neighbours, `--targets` should take about 1,400. One crowded seed takes about 28 s, and all the lone homes together 200 s.

**I found no cheap large gain.** The profile is flat. No function has over 10%, the simulation and the fabric's models have about a tenth together, and the rest is mostly the real console opening, holding and checking each packet.

| Tried | CPU seconds | Kept |
|---|---|---|
| One crowded scenario, before and after the ledger | 13.6, 16.0; 14.9, 15.8 | Yes, and its stretches are the same |
| A release build of that, without LTO | 15.9, 16.5 | No. The manual now uses the dev build, which also checks assertions |
| Huge pages and a larger cache for `malloc` | 17.8, 17.9; 17.6, 19.0 | No |
| `scale=100`, on the 16 crowded seeds | 290, for about 450 | No. The tail went from 1.23 to 1.34, and its correlation by seed was only 0.69 |
| Titles of 24 GB only when asked for | About 370 fewer | Yes |

Consoles that are fed summaries would be far quicker, but would hide which packets each one missed, and the next design rests on that. For a quick look, name a row and give `--seeds 4`.
