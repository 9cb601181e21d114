# Writing rows, and reading the file back

## The problem

0.4 wrote rows by the clock, decoded on one thread if it had one core, and ended with a read of the whole file. On modelled disks, at 300 Mbit/s, its stretch was 3.15 on a hard disk, 3.30 on eMMC and 1.25 on SATA,
where curl's was 1.05 to 1.11. Even by unicast, a hard disk took 40% longer than with curl.

## Rows

All generations' buffers now share one pool, and the oldest goes when that is full (6e8cdd62). A buffer is then twice the average size when it is written. The storage times one write of 8 MiB as it opens.
A fast disk takes rows past the page cache. A slow one takes them through it, since the cache sorts and merges them, and is synced only once its regions have 1 MiB each.

That is why a power cut costs more on a slow disk: the pool's 56 MiB, and 1 MiB for each generation of 48.

## The read-back

| Option | Outcome |
|---|---|
| A whole pass at the end, as [bug 41](bugs/bug-41-cut-and-regrown-file-verified.md) decided | A hard disk spends 11 s on each GB, with the line idle |
| No read-back | A lost write gives a wrong file that is called verified. Only [the gateway](gateway-copy.md) does without, as it checks every read |
| Overlap it, and infer from inotify and holes that nobody else wrote | That was bug 41 |
| **Overlap it under a write lease** (a0688eb5) | Built. Linux breaks the lease at any other `open` or `truncate`, and refuses it while the file is open or mapped elsewhere. A broken lease voids every check |

A lease needs the file to be open just once, so one descriptor switches between direct and cached I/O. It does not see a disk that rots after a block was read. Nor did the last pass see rot a minute after it.
Whoever opens the partial file of a process that is stopped waits for the kernel to break the lease, which takes 45 s by default.

## What each change gains

These are the worse of two simulated downloads, from `table disks/`. The first column is [the baseline](table-baseline.md). All three have the plan of two parts and no sweeps.

| Mbit/s, disk | 0.4's storage | With the pool | And the overlapped read-back, and four threads |
|---|---|---|---|
| 100, hard disk | 1.86 | 1.72 | 1.71 |
| 300, hard disk | 4.73 | 4.30 | 4.27 |
| 300, eMMC | 4.13 | 4.08 | 4.03 |
| 300, SATA | 1.22 | 1.22 | 1.18 |
| 940, SATA | 1.91 | 1.92 | 1.77 |
| 940, NVMe | 1.22 | 1.22 | 1.10 |
| 300, hard disk, by unicast | 1.50 | 1.50 | 1.08 |

No row's mean got worse. Overlap gains only where the disk has idle time, so a slow disk on channels gained almost nothing. It needed another schedule. The read-back and the threads were not measured apart.

## Keeping the disk busy in a decode

We expected to need a second decoder, of 51 MB, so that the disk would work while a generation is solved. It was not needed. Four threads overlap reading with checking, and proving with writing, even on one core (24032e6a).
The read-back begins whenever writes have paused for 1 ms, and so fills the 25 ms of solving. On SATA, with 2.4 GB and the old plan, the wait after the last packet was 12.5 s.
The drive needs 14.2 s to read that title's rows, write its blocks and read them back, of which some was done earlier. So only a smaller last part could shorten the wait, and five parts made it 3.5 s.

## More memory

Larger buffers alone gain a fast disk nothing, as its writes are 150 KiB or more already. So memory that an application offers holds rows until it is full, and a decode takes them from there.
Each part then spares the disk about that many bytes, twice. A crash loses them, which is why it is not the default. Once a download stands still, they are written and the memory is given back.

On SATA at 940 Mbit/s, with 2.4 GB, an offer of 300 MB took the stretch from 1.34 and 1.34 to 1.26 and 1.26, and the writes from 2.02 titles to 1.7.

## Real downloads, with five parts and sweeps

These are all the runs of `get` in `tidecast-bench`, with 2.4 GB and one core. The machine was busy, and the edges, their store and the token buckets of up to three downloads shared one core.
That may explain the worst runs of both versions, but it was not looked into. 48 GB was not run.

| Mbit/s, disk | 0.4 | Now | MiB | Wait at the end, s |
|---|---|---|---|---|
| 300, hard disk | | 1.48, 1.77 | 139 | 3.2, 7.3 |
| 300, eMMC | | 1.91 | 151 | 30 |
| 300, SATA | | 1.13 | 101 | 2.0 |
| 300, hard disk, by unicast (curl: 1.06) | 1.44 | 1.07, 1.08, 1.33 | 26 to 31 | 0.8 |
| With a relay: 300, hard disk; 300, eMMC; 940, hard disk | | 1.08; 1.36; 2.63 | 37 to 71 | 0.9; 13; 25 |
| 940, SATA | 2.22 | 1.39, 1.34, 1.34 | 118 | 3.5 |
| 940, NVMe | 2.58, 1.30, 1.36 | 1.18, 1.26, 1.18, 1.57 | 116 to 122 | 0.5 |
| The same, with 12 GB | | 1.69 | 137 | 2.2 |
| 2,500, NVMe, with 4.8 GB and two cores (curl: 1.08) | | 1.27, 1.24, 1.39 | 152 to 156 | 0.8 |

- The run of 12 GB wrote only 1.64 titles, so about a third of it must have come by unicast. One run of the Rust library with 2.4 GB wrote 1.01, and so took all that way. Neither is explained.
- That run also read 2.91 titles. A decode reads the blocks that it holds through the page cache, so the kernel's read-ahead is the likely waste.
- A slow disk misses 128 MiB, since a sweep holds one generation in the decoder while the next fills the pool. Those take 106 MiB, and the program's own pages 16. At 2.5 Gbit/s, packets that wait for their key take 60 MB.
- At 400 Mbit/s, 1,100 MiB to a hard disk took 2.07, at idle priority. The disk was busy for 33 s of 48, so the limit is the sweep's 1.9 s for each generation. A dwell of 1.65 s would be needed for 1.85.

## One real download of 48 GB

`tidecast-bench disk/940-sata --size 48GB --clients get` ran once, on a machine with a load of about 30. Its edge had one core, and shared that with a compiler of the lowest priority for part of the time.

| Size | Stretch | CPU s/GB | MiB | Written | Read | Disk busy | Wait at the end, s |
|---|---|---|---|---|---|---|---|
| 2.4 GB | 1.32 | 2.58 | 123 | 2.02 | 2.01 | 0.74 | 3.4 |
| 48 GB | **1.43** | 2.88 | **168** | 1.96 | 2.15 | 0.70 | 52 |

The drive does not forbid the target of 1.35, since its busy time comes to a stretch of 1.0. The log shows two things that a short title hides. Neither was mended here.

- **The first 33 s came by unicast.** Two trials of the native route each ended within a second, and the third came 29 s later. This is probably also why the run of 12 GB above wrote only 1.64 titles.
  We suspect an edge that had just published and was slow to start its channel. The edge's log was not kept.
- **At 51%, near the end of the second part, it all but stopped for 5 s or more.** The console measured 75% loss and cut its rate to 125 Mbit/s. It is not known whether the edge skipped packets or the console's socket overflowed.

At that moment the process had 154 MiB. Its mappings, judged by their sizes, were the decoder and its buffers (56), the pool of rows or the packets that wait for keys (36), one more region (36), and the program's own pages (15).
By the code, the pool is 30 MiB and not 20 at this size, because `WritePolicy::memory` allows two chunks for each of 954 generations. A part has at most 28% of them, so counting only those that take rows should save 10 MiB. That was not built.

On a hard disk with sweeps of 1.57 s, a download of 48 GB reached 179 MiB. Its read-back had done 9.2 GB when 18.3 were written. Longer runs in the read-back, and fewer seeks for each checkpoint, are the next things to try there.
