# A disk for simulated consoles

## The problem

The simulation's and the lab's consoles had no disk, so their stretch was 1.1 where a real `get` to a hard disk took 1.7 to 12. Nothing quick showed what a change to the plan of channels or to the
storage did to slow disks, least of all in a crowd. A real download of 48 GB to a hard disk takes 80 minutes.

## Options

| Option | Outcome |
|---|---|
| Run the real storage on virtual time | Not built. It has four kinds of thread, reads the clock and holds real files, so each would need a seam. It also decodes real bytes, at about 2 CPU seconds a GB, which is 100 s for one console |
| Replay a trace of its system calls | Not built. Rows are flushed and synced by the clock, so the calls depend on the speed of the disk under them |
| Slow the drive down by the run's scale | Not built. A title of a fortieth has 24 generations and not 954, so its buffers are 256 KiB and not 64, and its spans lie closer together |
| **Make the same calls from the library's own constants, at the real length** | Built. A simulated download of 48 GB takes 3 to 6 CPU seconds, network included |

There are three layers. `Drive` gives the cost of a request, and the benchmark on real processes uses it too. `Volume` is ext4 and the page cache. `Files` makes the file sink's calls.
A row of a scaled title stands for one row in each of as many real generations, so the scale changes nothing on the drive.

The sizes, places and intervals come from `tidecast_console::access_pattern`, and the pause and cap from the library's real `Backlog`. A test runs the real `Storage` and `FileSink` beside the model, and
compares the kernel's counts for the process:

| 60 MB | Real reads, writes | Model's |
|---|---|---|
| Writing a quarter of the blocks | 4, 57 | 0, 57 |
| Keeping rows | 4, 184 | 0, 184 |
| Decoding and reading back | 214, 406 | 208, 405 |

Bytes agree within 1%. With a second read-back planted in the sink, the test failed, at 273 reads against 208. The test can't see syncs, or the order of the calls.

## Against real downloads

The drives' figures are those of an earlier rig, which ran the real `get` of 0.4 on ext4 over the same modelled drives, with one core and 512 MiB. They are typical figures, and no real drive was measured.
The model's are `table --times 2 --case bare+line=300+disk=emmc+gb=48+scale=40` and the like. No constant was fitted to these stretches. The dirty limits are Linux's defaults, the 8 MiB that ext4 sets aside
follows from the rig's 5,700 extents in 48 GB, and the decoder's 1.24 s a GB is from its profile.

| Mbit/s, drive | GB | Real | Model | Wait at the end, s: real, model |
|---|---|---|---|---|
| 100, hard disk | 4.8 | 1.72 | 1.90 | 234, 314 |
| 100, eMMC | 4.8 | 1.72 | 1.77 | 236, 265 |
| 300, hard disk | 4.8 | 3.31 | 3.55 | 272, 316 |
| 300, eMMC | 4.8 | 3.38 | 3.17 | 284, 267 |
| 940, hard disk | 4.8 | 9.49 | 9.84 | 273, 317 |
| 940, eMMC | 4.8 | 10.38 | 9.69 | 289, 268 |
| 300, hard disk | 48 | 3.8* | **4.69** | 2,300*, 3,290 |
| 300, eMMC | 48 | 3.9* | 3.89 | 2,600*, 2,558 |
| 940, hard disk | 48 | 12.3* | **14.9** | 2,300*, 3,258 |
| 300, SATA | 48 | 1.24 | 1.19 | 169, 140 |
| 300, NVMe | 48 | 1.13 | 1.10 | 39, 27 |
| 940, SATA | 48 | 1.77, 2.02 | 1.80 | 367, 294 |
| 940, NVMe | 48 | 1.38, 1.44 | **1.19** | 111, 46 |

*Partly projected from the pace of the first decodes.

- The model is up to a quarter too slow on the hard disk. Its guess at ext4's layout may cost more seeks than the real one, which was not looked into.
- It is too fast on NVMe at 940. The rig gave one reader 750 to 1,400 MB/s of the drive's 3,000, and its one core also did the receiving, which the model doesn't charge. Judge that row on real processes.
- Unicast to a hard disk takes 1.39 to 1.50 at 300 Mbit/s. A real one took 1.4 times as long as plain TCP.

## In the lab

A lab console runs the real threads and back-pressure, and sleeps for as long as the same `Files` says. On one seed of `console-disks`, the lab and the simulation gave the same medians for each kind of drive:
3.33 on a hard disk, 3.09 on eMMC, 1.35 on SATA and 1.16 on NVMe. That checks the simulation's model of the threads, but not the model of the disk, which both share.
