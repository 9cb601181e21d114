# The shape of a title's layers, and how they are sent

## The problem

A console sets its rate by the layers that it joins. Their sums must fill any line, with few groups, and consoles that share a link must not make it carry much more than the fastest of them takes.

## Trunks

This is arithmetic, not a run: 2,000 links, each with 60 consoles that take the largest layers that fit. The fastest console has from a quarter to all of the fastest line on sale, and the others are spread evenly below it.

| Equal top layers | Layers for 25 to 1,000 Mbit/s | Link's load over its fastest console: median, worst | That console's groups: mean, most |
|---|---|---|---|
| 1, which is plain doubling | 11 | 1.39, 2.0 | 5.5, 10 |
| 3, as built | 12 | 1.25, 2.0 | 6.1, 11 |
| 7 | 15 | 1.12, 1.49 | 7.8, 14 |

Seven load links least, but with a spare they leave no room under 16 layers for a wider range of lines, and take more groups than many gateways have. With three, the worst case is a link whose fastest console has just over one trunk.

## The smallest layer, and a limit on groups

The share of a line that some sum of layers fills, as median and worst over lines spread evenly in ratio:

| Limit | 25 to 1,000 Mbit/s | 4 to 24 Mbit/s |
|---|---|---|
| None: down to a 64th of the slowest line | 0.999, 0.98 | 0.998, 0.99 |
| 8 | 0.99, 0.86 | 0.996, 0.98 |
| 6 | 0.94, 0.50 | 0.98, 0.91 |
| 4 | 0.83, 0.39 | 0.91, 0.67 |
| 2 | 0.42, 0.16 | 0.73, 0.38 |
| 1 | 0.15, 0.02 | 0.39, 0.16 |

## Titles that were stored with stripes

The fleet's map has the real lines, but it can change between a title's entry and a snapshot, so two edges could derive two plans. Committing a new plan through the log would be exact. But consoles that came before that commit would be offered no
channels, and every cache of a title would need to notice the change. So the plan comes from the stripes alone. The fastest stripe ran at 0.25 to 0.42 of the fastest line, so four times that errs upward, which costs only coarser trunks.

## A sender that is late

Packets that are made up after a stall form a real queue on a full line, and packets that are skipped are time lost. A sender makes up 20 ms at most, at about twice the rate, so that consoles' least delay in a window is soon true again.
Past that it skips to the present, and not to 20 ms ago, which would add a queue to the loss. The carousel's longer bursts for slow and for crowded transmitters went, since consoles now time packets against the schedule.

## Shorter bursts, tried and not kept

A 50 Mbit/s line with no bucket and a queue of two packets overflows on bursts of 1 ms. Two homes on kernel multicast fetched 48 MiB, once for each build, on a busy machine.

| Time between bursts | Worst stretch | Dropped on the line |
|---|---|---|
| 1 ms, as built | 2.51 | 7% |
| 250 µs | 2.19 | 12% |
| 250 µs, with rates rounded so that doubling layers fall in each other's gaps | 2.22 | 15% |
| 100 µs, with the same rates | 2.38 | 11% |

Ten runs of 64 MiB at 1 ms gave 2.1 to 2.9, so none of these is a clear gain, and each costs several times the sends. Those ten were meant as the comparison itself: my edit missed the constant, and the builds were the same.
With 250 µs the line carried 35 Mbit/s at first and 20 by the end, so the rate controller may give back what smoother packets gain.

## An edge's speed

`send_speed kernel out`, release builds, with all three running at once on a machine at a load of 60 to 75, so that they met the same noise. Each figure is Gbit/s a core: the median of 12 runs, and their range.

| Build | Speed |
|---|---|
| The carousel (02b85f4), which gave 7.6 to 8.8 on a quieter machine | 5.7 (5.3 to 6.4) |
| Rows made 0.2 s ahead | 3.0 (2.8 to 3.4) |
| Rows made just in time while they come from memory, as built | 3.2 (3.1 to 3.9) |

The goal of 6 is missed: the best single run was 4.9. I expected far more from keeping rows in the cache, since copying was a quarter of the time in user space. Making them 1 ms ahead gained nothing that showed, as the reads of other rows flush the cache.

Of about 38 µs for a row, 12 go to reading 3.6 precoded rows from the page cache, 10 to sending, and 16 to user space, where tags and packet protection take about a quarter each. A title on gigabit lines needs 4.5 Gbit/s at most, from up to three edges.

Mapping the precoded file was tried later, in turn with reading it, on a machine that ran nothing else. Nine runs of each gave 4.4 to 6.5, with a median of 5.0, against 3.4 to 4.0, with a median of 3.6. Ten minutes
before, reading had given 4.4 to 4.6 there. The map was not kept. Its median still misses the goal, a bad sector or a withdrawn title would kill the process with a signal, and a row that is not in memory would stall every layer.

Both were built again and run in turn on a busy machine, nine runs each. Reading gave 3.0 to 5.1 (median 3.3), and the map (304343f) 4.2 to 6.7 (median 4.4).
Loading a row's next symbol during the cipher (967ccf6), which helped the carousel, gave 3.0 to 4.8 (median 3.4). That machine dropped idle pages from its cache, so a third of the layers were reading ahead.
Of the time, 27% went to reading from the page cache, 18% to the ciphers and 13% to copying and zeroing cold rows.

## One thread was too few

A channel was sent by one thread, and with its spare it is one and a half fastest lines. On a virtual link with no segmentation offload, where the sender also does the bridge's work, that thread reached 800 Mbit/s.
A 940 Mbit/s home had a stretch of 1.47 to 1.66. A channel is now cut into strands of consecutive layers, each of 200 Mbit/s or one layer. A strand goes to the least busy thread when its first layer opens, and stays there.
Placing all strands at the start would have counted closed layers as load, or put them all on one thread. The same home then got 930 Mbit/s or more in most seconds, and the rest was [its disk](slow-sinks.md).
The spare is half of the fastest line, so one core still limits that to about 7 Gbit/s.

## An edge that no console hears

On the carousel a console had several senders, so it could say "I hear others and not this one". Now it has one. Three options:

| Option | Fault |
|---|---|
| Silence impairs the edge | Homes with no multicast would impair every edge in turn, and an edge that really fell short would have nobody to hand over to. |
| Each channel shuns the edge | Edges that disagree on who is shunned each wait for the other to start, and a channel that stops and starts forgets. |
| The edge says in its heartbeat that it is unheard, and ranks after those that are not | Built. A channel that nobody can hear tries each edge once, at no cost to anyone. |

An acknowledgement first counted for the sender that the console had last been told of. After a handover to the standby, which it is not told of at once, that would have cleared the mute edge. It now counts for the present sender.

## Tests that were replaced

| Was | Is |
|---|---|
| A standby resumes at the number last claimed | It sends within 0.48 s of the last claim and no sooner, and edges with different clocks send the same bytes under each number. |
| Slow channels wake their transmitter less often | Every packet leaves within 1 ms of its time. |
| A disk that answers within 30 ms holds nothing up | One that answers within 150 ms does not, once a read has waited. The first such reads are late, and none is lost. |
| Plans of segments and tiers | Layers fill 97% of any line, within the limit and the widest path. |
| Parity, repair, companions, the assembler and laps | Gone with their code. |
