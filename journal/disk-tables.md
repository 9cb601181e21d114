# Disks and processors against their targets

The targets are for 48 GB on one core, with the read-back on. This entry gives each row's last measurement, and the limit behind each miss where one is known.
All drives are the benchmark's models. No real drive was measured.

## A busy disk was taken for a slow one

On a starved machine, SATA on a changing line took 2.48 where it had taken 1.35. Its log showed a timed write of 136 MB/s, under the 150 that marks a slow disk, and then sweeps to the end, with decodes of a tenth of a second.
One bad moment decided the whole download. A game that is loading can cause the same.

| Option | Outcome |
|---|---|
| More timings at the start | Not built. Every slow disk would pay for them, and a disk can be busy for longer |
| Believe the decodes' times | Not built. A drive's cache, or a sink on another disk, would make a slow disk seem fast |
| **Time the disk again after the 1st, 2nd, 4th and so on of the decodes that are too quick for a slow one** | Built. A synced write can seem too slow, but not too fast |

With `dd` on the disk for the first 1.5 s, 1.2 GB to SATA at 940 Mbit/s took 5.02 to 5.08 before, and 1.80 to 1.92 after, in three runs of each in turn. The second timing came 3 s after the first.
A console that has gone to a relay decodes nothing, so it stays there. That was not measured.

## Stretch

**No real download of 48 GB was measured on the last code.** The one try was cut off after 800 s, with the title published and no download finished.
Real runs are `get` in `tidecast-bench`, on four cores of a machine with a load of 40 to 1,200. Those cores also ran the edge, the models and often a compiler. Every run is listed.
A short title pays more for its start and its last decode, and a hard disk seeks less on it. The simulation's two drives are drawn from fresh seeds, from 1831610107, and its titles have 48 GB, or 24 with a relay.

| Mbit/s, disk | Target | Real, and GB | Simulated | Verdict |
|---|---|---|---|---|
| 100, hard disk | 1.2 | 1.16, 1.15 at 1.2 | 1.10, 1.13 | Holds |
| 100, eMMC | 1.3 | 1.21, 1.25 at 1.2 | 1.17, 1.34 | Holds on the typical drive. A slower one needs [a third pace](paces-of-sweeps.md) |
| 300, hard disk, relay | 1.15 | 1.09 at 2.4 | 1.05, 1.05 | Holds |
| 300, eMMC, relay | 1.35 | 1.31 at 2.4 | 1.11, 1.32 | Holds, with the drive 98% busy |
| 300, hard disk | 1.55 | 1.64, 1.86, 1.63 at 1.2 | 1.28, 1.38 | Missed on a short title. An earlier build took 1.52 for a real 48 GB |
| 300, eMMC | 1.9 | 1.68, 1.68 at 1.2 | 1.60, 1.80 | Holds |
| 300, SATA | 1.14 | 1.16, 1.17 at 1.2 | 1.10, 1.11 | Holds only in the simulation. The real miss is under a second |
| 940, SATA | 1.35 | 1.51, 1.33 at 2.4; 1.28 at 9.6 | 1.21, 1.27 | Holds, but for the run beside a compiler. **An earlier build took 1.43 for a real 48 GB,** and its stall of 5 s was never explained |
| 940, NVMe | 1.2 | 1.14 at 4.8; 1.47, 1.19, 1.18 at 2.4 | 1.10, 1.10 | Holds, but for the run that shared its core with a compiler |
| 940, hard disk, relay | 2.6 | 2.75 at 2.4 | 2.12, 2.53 | **Missed by 6%,** with the drive 96% busy. One write and one read take it 2.35, so the drive does not forbid the row |

In the one run that kept a log, the hard disk's timed write gave 70 MB/s of its 100, and it rode the slow sweep, whose floor is 1.43. The fast one's is 1.11, but at 48 GB that drive was already 96% busy.

| 300 Mbit/s | Hard disk | eMMC | SATA | NVMe |
|---|---|---|---|---|
| Real, 1.2 GB, 1% loss | 1.65 | | 1.20 | |
| Real, 1.2 GB, a step every 5 s | 1.90, 1.98 | | 1.35, and the 2.48 above | |
| Simulated worst, Wi-Fi | 1.41 | 1.52 | 1.16 | 1.12 |
| Wi-Fi and steps | 2.02 | 1.86 | 1.13 | 1.24 |
| The same, with a relay | 1.09 | 1.10 | 1.13 | 1.23 |

Other rates were not run with loss or steps. With 40 simulated consoles on 1 Gbit/s, the medians are 4.50 for hard disks, 4.30 for eMMC, 1.29 for SATA and 1.13 for NVMe.
[The baseline](table-baseline.md), on other seeds, has 5.92, 4.23, 1.36 and 1.16, so no class is 3% slower.

## The other targets

| Row | Target | Measured | Verdict |
|---|---|---|---|
| CPU s a GB at 940 | 1.8 | 2.79, 3.97, 2.82, 2.53 on NVMe | **Missed, and no limit is shown.** No idle machine was measured |
| Last wait at 940 on NVMe | 25 s | 0.9 s at 4.8 GB, and 6.9 s for a simulated 48 | Holds |
| Memory, fast disks | 128 MiB | 87 to 125. It took 134 for 9.6 GB, 146 once through the Rust library, and 144 after a busy start | Usually holds on short titles |
| Memory, sweeps | 128 MiB | 117 to 150 | **Missed.** One generation arrives while the last is written. The two take up to 106 MiB and the program's pages 17, before any packet or buffer |
| 2.5 Gbit/s, four cores | 1.3 | 1.33 to 1.47 in three runs of 4.8 GB, with 157 to 162 MiB | **Missed,** on three cores that also ran the drive's model. Packets that wait for keys take up to 60 MB, which forbids 128 MiB |
| The Rust library at 940: SATA; NVMe | 1.35; 1.2 | 1.47, 1.33; 1.25, 1.18 | As `get` |
| The C library, the same | 1.35; 1.2 | 1.32; 1.18 | Holds. It was built with the profile `release` |
| The gateway, the same | 1.35; 1.2 | 1.83; 1.41 | [Its client's copy](gateway-copy.md) forbids SATA's row, as it adds 0.47. **NVMe's is missed,** and the drive does not forbid it |

The libraries and the gateway were not run on slow disks.

A profile of the run at 2.79 gave, in s a GB: the network thread's kernel time 0.36, solving 0.33, opening packets 0.26, tags 0.20, writing rows 0.19, BLAKE3 0.16, checksums 0.16 and gathering 0.12.
It is as flat as [before](console-cpu.md), so nothing was tuned. Our own AES-GCM might save 0.15, which is not worth a cipher of our own, and would not reach the target.
