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
