# Bug 1065: a download to a slow disk takes more than 128 MiB

**It is still open.**

**Found by** the measurements of [disks](../disk-tables.md).

**How it shows.** `get` of 1,100 MiB at 400 Mbit/s to a modelled hard disk peaked at 152 MiB.

**Cause.** A sweep has one generation in the decoder while the next fills the pool, which takes about 100 MiB. Up to 32 more wait in the backlog, and the program, its packets and its buffers take about 37.

**What was tried.** A smaller pool and backlog. Each line is one run of a development build on a busy machine.

| Pool and backlog, MiB | Peak, MiB | Stretch | Titles written |
|---|---|---|---|
| 56 and 32, as today | 152 | 2.19 | 1.12 |
| 50 and 4 | 141 | 2.49 | 1.21 |
| 36 and 6 | 128 | 2.37 | 1.95 |

A pool that holds a generation can't reach the limit, whatever the backlog. One that does not hold it has the disk write every title twice, which wears eMMC out and undoes what sweeps are for. Three tests require that a sweep is written about once, so that change was not kept.

**What is left to try.** The decoder could take the pool's rows over, freeing each as it is loaded, and give its own memory back after each decode. A decode that falls short would then have to put them back.

**Test.** `a_slow_disk_that_falls_behind_stays_within_128_mib`, which is expected to fail.
