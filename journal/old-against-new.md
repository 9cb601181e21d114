# The fountain against the carousel, in the lab

## The question

The fountain won in the [simulation](real-length.md), where CPU is free. It had to be no worse with real processes too. The two commits ran in turn on an otherwise idle machine of 32 cores.
Each row is **one pair of runs**, since three pairs of `real-morning` alone take 55 minutes. A cell is the exit code, the median, p99 and worst stretch, and the share by unicast.

| Scenario | 02b85f4 | Fountain | Commit |
|---|---|---|---|
| `real-morning` | 3; 1.116, 1.217, 1.557; 0.32% | 0; 1.086, 1.124, 1.152; 0.021% | cb3f9c1 |
| `implosion` | 0; 1.101, 1.168, 1.287; 0.20% | 0; 1.097, 1.111, 1.124; 0.035% | cb3f9c1 |
| `changing-morning` | Cut off at 800 s with 293 of 300 done; median 1.28; 9.7% | 0; 1.087, 1.154, 1.228; 0.035% | 270c13a |
| `release-morning` | 3; 2.12, 3.98, 8.11; 6.1% | **1**; 1.30, 2.05, 2.46; 0.13% | cb3f9c1 |
| `full-size` | Cut off at 840 s with 19 of 24 done; median 1.082; 0.21% | Cut off too, with **no report** | 270c13a |
| Kernel, 940 Mbit/s, 6 GiB (nginx 1.065) | 2.092; 3.4% | 1.116; 0.02% | 270c13a |
| Kernel, 480 Mbit/s, 3 GiB (nginx 1.07) | 1.350; 11% | 1.127; 0.10% | 270c13a |

## What it costs

A lab console took 6.8 CPU seconds a GB in `real-morning`, where the carousel took 4.1. `release-morning` overloaded the machine on both commits. On the fountain, consoles then waited up to 45 s for a turn to decode,
which broke promise 3. Turns became shorter in a85f3eb, and the scenario has not been run since. In `full-size` the fountain kept 26 cores over 90% busy for 100 s, where the carousel peaked at 35%. The cause is not known.

## Three seeds

On d1674e1, which is before the last changes to [rate control](rate-control.md), `relay-morning`, `failover`, `rotation`, `overload` and `implosion` each exited 0 on three seeds. `failover`'s longest gap was 0.44 s, and its seeds included 8123.
`shared-homes` passed on one seed of three, with a worst console of 3.4 beside BBR. On cb3f9c1 one seed of `relay-morning` missed, with a p99 of 1.238, while the hypervisor took 11% of the CPU.

## What the fixes of 0.4 cost in an outage

492cd5f and a362631 were run in turn, three times each, with the two scenarios side by side on 16 cores each. All twelve runs exited 0, with every console complete.

| Scenario | Figure | 492cd5f | a362631 |
|---|---|---|---|
| `outage-recovery` | Stretch: median; p99 | 1.239 to 1.244; 1.282 to 1.294 | 1.260 to 1.273; 1.308 to 1.331 |
| `outage-recovery` | Longest silence | 4.3 to 4.8 s | 4.9 to 5.0 s |
| `choked-edges` | Stretch: median; p99 | 1.122; 1.155 | 1.122; 1.155 |
| `choked-edges` | Longest silence | 2.2 to 4.6 s | 4.2 to 5.8 s |

## What they cost under overload and faults

492cd5f and 1512ec6 were run in turn on seeds 7001 to 7003. The scenarios ran side by side on one machine of 32 cores: `implosion` on 14, `unlock` on 10, `overload` on 4, and the other two in turn on 4.
No run broke a promise or left a console unfinished. All exited 0 but one `implosion` of 492cd5f, which exited 3 for a single refusal.

| Scenario | Commit | Median stretch | p99 | Longest silence |
|---|---|---|---|---|
| `overload` | 492cd5f | 1.79 to 1.82 | 3.52 to 3.61 | 5.4 to 7.6 s |
| | 1512ec6 | 1.81 to 1.87 | 3.49 to 3.56 | 5.5 to 5.8 s |
| `implosion` | 492cd5f | 1.099 to 1.100 | 1.118 to 1.130 | 2.3 to 3.8 s |
| | 1512ec6 | 1.097 to 1.100 | 1.114 to 1.123 | 1.8 to 4.3 s |
| `unlock` | 492cd5f | 1.113 | 1.135 to 1.136 | 1.9 to 2.5 s |
| | 1512ec6 | 1.112 to 1.115 | 1.135 to 1.138 | 1.9 to 2.3 s |
| `failover` | 492cd5f | 1.097 to 1.099 | 1.113 to 1.116 | 1.1 to 1.2 s |
| | 1512ec6 | 1.097 to 1.100 | 1.115 to 1.119 | 1.2 to 2.7 s |
| `rotation` | 492cd5f | 1.100 to 1.101 | 1.373 to 1.381 | 0.9 to 1.4 s |
| | 1512ec6 | 1.100 to 1.102 | 1.383 to 1.391 | 0.9 to 2.5 s |

`rotation`'s longest lockout went from between 22.8 and 23.6 s to between 22.4 and 22.7 s. In two of the three runs of 1512ec6 the hypervisor withheld about 120 CPU seconds, and at most 41 in any other run.
Those two hold its longest silences in `failover` and `rotation`.

## What the later fixes cost

492cd5f and 256e5ec were run in turn on one machine of 32 cores, from seed 7101. The three seeds of `changing-morning` ran side by side on 10 cores each. The other three scenarios ran side by side, on two seeds. Every run exited 0.

| Scenario | Commit | Median stretch | p99 | Longest silence | Peak packets a second upstream |
|---|---|---|---|---|---|
| `changing-morning` | 492cd5f | 1.087 to 1.088 | 1.146 to 1.164 | 2.2 to 2.6 s | 411 to 568 |
| | 256e5ec | 1.087 to 1.088 | 1.146 to 1.157 | 2.1 to 2.6 s | 393 to 515 |
| `outage-recovery` | 492cd5f | 1.239 | 1.293, 1.298 | 4.3, 4.7 s | 4,470, 5,097 |
| | 256e5ec | 1.260, 1.267 | 1.311, 1.328 | 4.9, 5.0 s | 4,460, 4,639 |
| `choked-edges` | 492cd5f | 1.122 | 1.154 | 1.9 s | 3,003, 3,280 |
| | 256e5ec | 1.122 | 1.155, 1.156 | 1.9, 5.4 s | 2,460, 2,642 |
| `relay-morning` | 492cd5f | 1.084, 1.085 | 1.104, 1.109 | 1.7, 1.8 s | 258, 277 |
| | 256e5ec | 1.084 | 1.103, 1.108 | 1.7, 2.4 s | 265, 271 |

Unicast in `outage-recovery` rose from 0.14% of all bytes to 0.16 and 0.25%.

Retries and overload changed again after that, so 539ea72 had one run of three scenarios, on seed 7104, in the `dev` profile beside a build. All exited 0 with every console complete.
`outage-recovery` had stretches of 1.266 and 1.326 and 4.9 s of silence, `choked-edges` 1.122, 1.156 and 5.8 s, and `overload` 1.76, 3.36 and 4.9 s.

## What the whole round of fixes costs

492cd5f and ec0e66d were run in turn on one machine of 32 cores, on seeds 7201 to 7203. The scenarios ran side by side: the first two on 12 cores each, and the others on 4. Each cell has the three seeds in order.
No run broke a promise or left a member without a key, and every console that was not revoked completed.

| Scenario | Commit | Median stretch | p99 | Longest silence, s | Peak packets a second upstream | Edges' CPU, s |
|---|---|---|---|---|---|---|
| `outage-recovery` | 492cd5f | 1.241, 1.244, 1.239 | 1.309, 1.298, 1.299 | 4.3, 4.6, 4.1 | 4629, 5153, 4699 | 83, 79, 78 |
| | ec0e66d | 1.265, 1.264, 1.280 | 1.334, 1.322, 1.332 | 5.2, 4.4, 4.9 | 4577, 4526, 4526 | 90, 94, 134 |
| `choked-edges` | 492cd5f | 1.123, 1.122, 1.122 | 1.155, 1.154, 1.155 | 3.5, 3.7, 7.2 | 2536, 2554, 2788 | 82, 75, 75 |
| | ec0e66d | 1.122, 1.122, 1.130 | 1.153, 1.154, 1.162 | 4.6, 1.9, 5.6 | 2255, 2133, **7188** | 82, 85, 128 |
| `rotation` | 492cd5f | 1.101, 1.101, 1.100 | 1.381, 1.377, 1.374 | 1.2, 1.3, 0.8 | 1620, 1402, 1850 | 53, 51, 50 |
| | ec0e66d | 1.101, 1.100, 1.135 | 1.381, 1.380, 1.416 | 2.8, 1.2, 3.2 | 1886, 1951, 1338 | 58, 56, 71 |
| `overload` | 492cd5f | 1.800, 1.762, 1.739 | 3.565, 3.498, 3.419 | 7.2, 4.9, 4.5 | 10659, 11229, 13345 | 65, 66, 65 |
| | ec0e66d | 1.782, 1.790, 1.953 | 3.384, 3.432, 3.684 | 5.1, 5.7, 5.9 | 12135, 11877, 8520 | 68, 68, 74 |

`rotation`'s longest lockout went from between 23.2 and 23.6 s to between 21.6 and 22.5 s. On the first two seeds, `outage-recovery` is 2% slower, and edges take up to 19% more CPU.

All runs exited 0 but the last `choked-edges` of ec0e66d, which exited 3 for passing its bound of 6,000 packets a second. The hypervisor withheld 1,933 CPU seconds during that seed, and at most 27 during any other.
That is the likely cause, but the seed was not run again, and 492cd5f met no such starvation.

## The last runs of 0.4

A release build of 417dcd3 had one run of each scenario, on its own seed, on a machine that was running other checks too. The only later changes to the product concern a console's refused tokens and a gateway's slices.
No run broke a promise, and every console that was not revoked completed.

| Scenario | Exit | Median stretch | p99 |
|---|---|---|---|
| `changing-morning` | 0 | 1.087 | 1.154 |
| `relay-morning` | 0 | 1.085 | 1.108 |
| `failover` | 0 | 1.099 | 1.115 |
| `rotation` | 0 | 1.103 | 1.388 |
| `overload` | 0 | 1.759 | 3.389 |
| `unlock` | 0 | 1.116 | 1.139 |
| `outage-recovery` | 0 | 1.261 | 1.310 |
| `implosion`, on 10 cores beside a build | 3, for 309 refusals | 1.113 | 1.155 |
| `implosion` again, on 14 cores of its own | 0 | 1.098 | 1.111 |
