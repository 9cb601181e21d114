# What downloads and installs still miss

**Problem.** The designs that were tried for each target of disks, CPU and memory lie in a dozen entries. This one has them together, with each miss's limit.
Figures are those of [the last quiet timing](timing-the-disks.md), with one core and the read-back. Limits are estimates.

The targets hold for a hotfix, for publishing, for a folder over a file on SSDs, and for 48 GB to NVMe, which was run once.

## The rows

| Row | Target | Last | Designs that were tried | The limit |
|---|---|---|---|---|
| 4.8 GB at 940, NVMe | 1.14 | 1.19 | [One part and two](decode-speed.md#one-part-or-two), [five parts](parts.md), and [a read-back that overlaps](read-back.md), which was given up as it misses later rot | 1.10 for headers and the read-back. Five changes of channel add 0.04 at this length. The rival takes 1.19 too |
| The same, SATA | 1.38 | 1.42 | Those, [reading the next generation ahead and syncing four at once](decode-speed.md#two-more-designs-for-the-wait), and [offered memory](read-back.md#more-memory), which gains 0.08 for 300 MB | 1.29, and the same 0.04. The rival takes 1.40. The last part's decode and the read-back leave the line idle for 12 s of 58 |
| 2,500 Mbit/s, NVMe | 1.27 | 1.33 to 1.44 | The same parts, and [the decoder's shared memory](shared-memory.md) | 1.16 for the drive. But at 3 s a GB one core takes 2.7 Gbit/s, so the CPU's row sets this one |
| 300, hard disk; eMMC | 1.58; 1.65 | 1.57 to 1.59; 1.64 to 1.76 | [Parts and sweeps](sweeps.md), [seven sets of paces](paces-of-sweeps.md), [runs of 8 and 48 MiB](long-runs.md), and [five changes to boarding](boarding-the-right-sweep.md) | 1.44; 1.48. A sweep's pace is fixed, so a drive between two paces gets the slower |
| 300, hard disk, on a changing line | 1.58 | 1.55 to 1.68, simulated | Those, and [ten settings of the planner](slow-disks-with-long-runs.md) | 1.44 on a calm line. A ride wastes a fast spell. To follow the line would take 240 joins and leaves a minute |
| 940, hard disk | 3.5 | 3.50 to 4.23 | Paces of 270 and then [480](slow-disks-with-long-runs.md), and a relay, which took 2.75 | 2.35 for the drive. A lap at 480 and the read-back make 3.4, so any late decode misses |
| 300, hard disk, channel 0 alone | 2.6 | 2.71, once | A row of each generation in turn, which took 3.5, and [the short dwell](slow-disks-with-long-runs.md#the-short-dwell-on-channel-0) | 2.2, for two writes and two reads |
| A folder over a file, hard disk | 1.1 | 1.07 to 1.25 | A stored pack, which took 1.7, and [unpacking as it arrives](unpacking-as-it-arrives.md) | 1.01 was reached with the slower planner. The new one does not know of a folder's syncs, so some decodes are late |
| 100 MB at 1 Gbit/s, with a memory of the line | 1.4 | 1.46, simulated | A climb from the slowest line, which took 2.0, and [a remembered line](remembered-line.md) | 1.34 to 1.39 with a perfect controller |
| CPU s/GB, a file | 2.0 | 3.1 to 3.6 | [Our own cipher](decode-speed.md#more-designs-for-the-cpu-time), [fewer cold copies](console-cpu.md#coded-rows-passes-over-cold-memory), [few progress events](shared-memory.md#cpu-time), [eight changes to the queue and the solver](cpu-roofline.md), and the two below | 1.53 on a Xeon that took 2.32. So this design can come to two thirds of its time, which is 2.0 to 2.4 on the benchmark's machine |
| CPU s/GB, a folder | 2.5 | 3.9 to 5.9 | Those, a stored pack, and unpacking with direct writes | A file's, and about 0.6 for two more hashes by BLAKE3 and two more copies. Each small file adds its calls |
| Memory, MiB | 112 | 92 to 171 | Buffers of their own, [one pool with the decoder](shared-memory.md), and half as much for rows, below | 95 before any row for a file at 940, 113 for a folder, and 131 at 2,500 |
| The real game's update | 10 s | 11.0 to 12.1 | [Stamps and three ways to hash old files](quick-updates.md#figures), and [copying ahead](copying-ahead.md) | 3.6 s for the line and 6.3 for the core. They overlap only for pieces that are wholly copied, since a short patch is decoded at its end |

## A last profile

This is a release build at 940 Mbit/s to NVMe, on a Xeon of 2.8 GHz whose other cores were all busy. It took 4.0 s a GB for a file of 2.4 GB, and 6.0 for a folder of 0.8. The machine has no counters of instructions.

| Step | A file | A folder |
|---|---|---|
| Solving | 13% | 10% |
| Sorting and gathering | 11% | 7% |
| XXH3, of rows and blocks | 13% | 4% |
| BLAKE3 | 5% | 15% |
| Copying into frames and out of them | | 7% |
| The network's thread, with its checksums | 43% | 36% |

On the network's thread, the cipher, the tags and the socket's copy lead. No function of the books for each packet has over 1.5%, so books by the batch would touch many for little. The threads that write rows have 4%, and rows of these titles already go in writes of up to 1 MiB. So neither design was built.

A build with no link-time optimisation misleads. Iterators inside the vector loops are then not inlined, and show as hot spots that the release lacks.

## Three more trials, none of them kept

One program had a switch for each, and the runs took turns. They are of 4.8 GB at 940 Mbit/s. The first two are judged by their samples over the cipher's, in runs that had all three switches on.

| Change | Off | On |
|---|---|---|
| XXH3 in steps of 1 KiB, with memory asked for 8 KiB ahead | 1.05, 0.93, 1.02 | 0.84, 1.05, 1.02 |
| Ask for a gather's target by `prefetchw` | 0.56, 0.47, 0.48 | 0.51, 0.57, 0.61 |
| 8 MiB for rows and not 16, in those runs on NVMe: MiB | 118, 116, 119 | **107, 110, 107** |
| Their stretch | 1.23 in each | 1.21 in each |
| Their CPU s/GB | 4.00, 3.62, 3.98 | 4.37, 3.87, 4.12 |
| The same alone, on SATA: MiB | 114, 117, 114 | **109, 107, 109** |
| Their stretch | 1.42 in each | 1.43, 1.42, 1.43 |
| Their CPU s/GB | 4.05, 3.66, 4.14 | 4.56, 4.36, 3.94 |

In a bare loop the first took 0.09 s a GB of cold memory, against 0.11. It took 0.04 of warm memory against 0.025, and two of the four checksums are of warm bytes.

**Less memory for rows meets 112 MiB at this length,** but took more CPU time in five pairs of six. It does nothing for 48 GB, whose many generations need 15 MiB in any case. So it would pass the benchmark's row, and not help the job that the row stands for.
