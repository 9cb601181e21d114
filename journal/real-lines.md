# Making the fabric fail where the kernel does

## The problem

On the fabric, 400fe04 had a p99 stretch of 1.10 with 0.06% unicast. Behind a Linux token bucket it had 1.5 to 2.0, with 25 to 66%,
and beside BBR it did not finish. The fabric's lines were plain wires, on which the spacing of two packets gives the rate away, and
nobody else used them. A new rate control could not be judged there until the old one failed there too.

So the old product was built on the new fabric, and run through the cases that had been measured on the kernel.
[The tables](#downloads-on-linux-and-on-the-fabric) have the result. No setting of the model was fitted to those downloads.

## The rival is run when the line is next used

A line has no clock of its own. It stores only when its queue is next free, so a packet's fate is known when it is offered.

| Option | Verdict |
|---|---|
| A real TCP stack through a TUN device | Not built. It needs root and real time, so the simulation could not use it |
| A fluid model of the window | Not built. Which flow loses at a full drop-tail queue is the whole question, and it depends on bursts |
| **A packet-level sender, caught up just before each of the console's packets** | No timer and no thread. The 24 runs of its test cover 840 s at up to 4,000 packets a second, in under 0.3 s |

## What it took to match Linux's BBR

Reno matched at the first try, with every share within 4 points. BBR had the right shares and too little queue and loss.

| Change | Queue beside 1% UDP, 250 ms buffer | UDP lost at half load, 20 ms buffer | The same, policer |
|---|---|---|---|
| Linux | 24 ms | 4.2% | 13.3% |
| First model, with 0.25 ms of noise on acknowledgements (its UDP load was 0.2%) | 12 ms | 2.2% | 4.3% |
| **0.5 ms of noise** | 20 ms | 2.6% | 3.6% |
| 1 ms of noise | 21 ms | 2.7% | 3.4% |
| **The policer asks every packet for a full packet's tokens** | 20 ms | 2.6% | 4.5% |
| Compressed acknowledgements during loss, dropped | 20 ms | 2.9% | 4.6% |
| A policer with a queue of two packets, dropped | | | 4.3% |
| **One recovery may end and the next begin on one acknowledgement** | 20 ms | 3.1% | 6.9% |

The noise is the one fitted number. BBR takes the greatest of its samples, so noise lifts its estimate above the line's rate, and it
then stands at the limit of its window, as it does on Linux.

We guessed that Linux's compression of acknowledgements made BBR press harder under loss. It made little difference. We then
blamed the two packets that the kernel's policer holds. With them, the steady flow at 30% load lost 0.3 to 0.7% against Linux's 10%, so
that was worse. What helped was in the sender: the model passed through the open state between two recoveries, and each time BBR spent a
round conserving packets. Linux goes from one recovery to the next within one acknowledgement, and BBR never sees the gap.

Behind a policer BBR is still too gentle, by up to 6 points of share. The cause was not found.

## Homes in one run are not independent

The first comparison put all kinds of home in three scenarios, six homes of each, to save time. Three rows then disagreed:

| Case | Kernel | All in one run | A run of its own |
|---|---|---|---|
| The line is the fastest on sale | 1.08 | 1.13 | 1.08 |
| 2 s leaves | 1.92 | 5.57, some unfinished | 1.90 |
| Beside BBR | unfinished | 5.70, some unfinished | unfinished |

We suspected the model of a slow leave. The first row's account of time showed the cause: 1.7 s of parity, which the fleet had
turned on for the other homes' loss. Each case now has its own scenario. A slow leave needed no change to cost what it costs on a
bridge. The scenarios lift the gateway's limit of 16 groups, which the bridge does not have.

## What still differs

A 5 ms bucket gives 1.52 on the fabric and 1.17 on the kernel. Three more kernel runs, on two busy cores, gave 1.13 to 1.81 with 19 to
31% unicast, so the kernel's own spread covers much of the gap. A plain wire gives 1.07 against 1.14, and one more kernel run gave 1.26
and 1.29. The fabric's bucket has a perfect timer, and `tbf` with room for one packet does not. That was left alone.

## Downloads on Linux and on the fabric

The lines are as in [the comparison of rivals](#the-rivals-compared-with-linux). These downloads use version 0.1.0, whose rate control fails in a different way on each kind of line. That makes it a sensitive test of the
fabric, but **the figures are not those of today's consoles**, which are in [Performance](../docs/performance.md).

Two homes fetch
192 MiB from three edges, which are told that lines go up to 200 Mbit/s. Each row was a file in `scenarios/extra/kernel/`, last in f63eeb4. Cells give
the median and range of the consoles of three runs. On Linux, `top1000-slow-leave` had two runs of four homes.

| Scenario | Stretch: Linux | Fabric | Unicast, %: Linux | Fabric |
|---|---|---|---|---|
| `top50-bucket20`: no faster line is on sale | 1.08 (1.08 to 1.09) | 1.08 (1.08 to 1.08) | 0 | 0 |
| `wire`: no bucket | 1.14 (1.12 to 1.21) | 1.07 (1.07 to 1.07) | 0 (0 to 5) | 0 |
| `bucket5` | 1.17 (1.13 to 1.32) | 1.52 (1.24 to 1.84) | 16 (8 to 23) | 26 (10 to 52) |
| `bucket20` | 1.52 (1.18 to 2.34) | 1.55 (1.47 to 1.82) | 25 (24 to 42) | 33 (20 to 51) |
| `bucket100` | 1.52 (1.15 to 1.81) | 1.54 (1.42 to 1.71) | 45 (45 to 53) | 35 (18 to 52) |
| `deep`: a 250 ms queue | 1.25 (1.14 to 1.51) | 1.15 (1.12 to 1.22) | 14 (8 to 22) | 13 (4 to 39) |
| `policer` | 1.27 (1.24 to 1.51) | 1.29 (1.24 to 1.35) | 17 (17 to 18) | 22 (12 to 26) |
| `mtu1400` | 1.11 | 1.10 (1.10 to 1.12) | 105 | 105 |
| `top1000-bucket20`: 1 Gbit/s is on sale | 1.99 (1.50 to 2.36) | 1.90 (1.72 to 1.98) | 66 (45 to 80) | 64 (41 to 70) |
| `top50-slow-leave`: leaves take 2 s | 1.28 (1.28 to 1.36) | 1.27 (1.27 to 1.27) | 2 (2 to 17) | 2 |
| `slow-leave` | 1.92 (1.76 to 2.21) | 1.90 (1.79 to 2.06) | 44 (43 to 65) | 51 (28 to 75) |
| `top1000-slow-leave` | 2.31 (2.09 to 2.54) | 1.81 (1.62 to 2.10) | 57 (51 to 64) | 53 (48 to 65) |

| Scenario | Stretch: Linux | Fabric | TCP's share, %: Linux | Fabric |
|---|---|---|---|---|
| `bbr` | unfinished at 200 s | unfinished at 200 s | 77 (75 to 79) | 76 (74 to 77) |
| `top50-bbr` | unfinished at 200 s | unfinished at 200 s | 78 (77 to 79) | 77 (75 to 78) |
| `bbr-deep` | 1.45 (1.42 to 1.58) | 1.43 (1.33 to 1.73) | 16 (8 to 26) | 18 (15 to 30) |
| `reno` | 1.23 (1.14 to 1.68) | 1.12 (1.11 to 1.41) | 7 (3 to 24) | 3 (3 to 19) |
| `reno-deep` | 1.34 (1.23 to 1.66) | 1.38 (1.25 to 1.50) | 11 (6 to 24) | 17 (8 to 25) |

The fabric is kinder to a plain wire, where nginx also takes 1.11 behind `tbf` with a bucket of one packet. It is harsher on a
5 ms bucket, for a reason that is not known.

## The rivals compared with Linux

The [fabric](../docs/internals/fabric.md) is to be trusted only where it agrees with Linux. These figures are for a line of 50 Mbit/s with a 20 ms bucket and
a 20 ms round trip. On Linux 7.3 the line was `tc`'s token bucket (`tbf`) on a port of a snooping bridge, between network namespaces.

A TCP download runs for 5 s, and then for 30 s beside evenly spaced UDP packets that take a fixed share of the line. Each cell is one
run, with Linux first and the model second. The fabric's tests hold the model to these figures of Linux's.

| Rival | Queue, ms | UDP load, % | TCP's share, % | UDP lost, % | UDP's wait, ms |
|---|---|---|---|---|---|
| Reno | 0 | 1 | 78, 82 | 0.1, 0.0 | 0, 0 |
| Reno | 0 | 30 | 58, 62 | 0.1, 0.1 | 0, 0 |
| Reno | 0 | 50 | 45, 46 | 0.1, 0.1 | 0, 0 |
| Reno | 0 | 80 | 20, 20 | 0.2, 0.1 | 0, 0 |
| Reno | 20 | 1 | 99, 99 | 0.1, 0.0 | 10, 10 |
| Reno | 20 | 30 | 70, 70 | 0.0, 0.1 | 11, 11 |
| Reno | 20 | 50 | 50, 50 | 0.1, 0.0 | 10, 11 |
| Reno | 20 | 80 | 20, 20 | 0.3, 0.2 | 12, 13 |
| Reno | 250 | 1 | 99, 99 | 0.0, 0.0 | 130, 145 |
| Reno | 250 | 30 | 70, 70 | 0.0, 0.0 | 202, 204 |
| Reno | 250 | 50 | 50, 50 | 0.0, 0.0 | 178, 164 |
| Reno | 250 | 80 | 20, 20 | 0.2, 0.2 | 194, 193 |
| BBR | 0 | 1 | 97, 98 | 6.2, 4.3 | 0, 0 |
| BBR | 0 | 30 | 72, 72 | 10.0, 10.6 | 0, 0 |
| BBR | 0 | 50 | 56, 53 | 13.3, 6.9 | 0, 0 |
| BBR | 0 | 80 | 30, 24 | 12.2, 5.3 | 0, 0 |
| BBR | 20 | 1 | 97, 97 | 1.3, 0.4 | 14, 13 |
| BBR | 20 | 30 | 69, 69 | 2.3, 2.0 | 18, 18 |
| BBR | 20 | 50 | 51, 51 | 4.2, 3.1 | 19, 19 |
| BBR | 20 | 80 | 25, 24 | 6.1, 5.0 | 19, 19 |
| BBR | 250 | 1 | 97, 97 | 0.0, 0.0 | 24, 20 |
| BBR | 250 | 30 | 69, 69 | 0.0, 0.0 | 27, 24 |
| BBR | 250 | 50 | 49, 49 | 0.0, 0.0 | 30, 27 |
| BBR | 250 | 80 | 20, 20 | 0.0, 0.0 | 54, 43 |

A queue of 0 is a policer, which on Linux holds two packets. There the model's BBR presses less hard than Linux's. Cubic has not
been compared, since that kernel does not let a namespace choose it. Neither have `batch`, `jitter`, `burst_time`, `max_entries`
and `igmp_loss`, which are tested only against their definitions.
