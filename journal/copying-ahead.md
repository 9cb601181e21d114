# Copying ahead of a patch

**Problem.** The update of a real game took 12.7 to 15.6 s at 500 Mbit/s on NVMe, where the target is 10. [The last entry](quick-updates.md#what-stands-in-the-way) blamed the processor, and the many looks at each file. A profile by half seconds showed that the one core was idle for over half of the time.

| Seconds | Work | The core was busy |
|---|---|---|
| 0 to 0.5 | The first survey | 67% |
| To 3.6 | The patch arrives. None of it can be decoded before its end | 11% |
| To 8.2 | Following its recipes, and mostly waiting for their sources | 55% |
| To 9 | Two more surveys, and moving the old files out | 80% |
| To 11 | Hashing those, and waiting for the parts that were not cached | 25% |
| To 12 | Gathering the pieces of long files | 18% |
| To 14 | Reading back, naming, and deleting the old files | 58% |

## The design

- **Pieces that a patch only copies are staged while it arrives.** Their recipes are in the table, which comes first. Such a piece has no literals, so a frame's recipe can leave it out and still follow the same literals. It is proven by its hash like any other.
- **That stops when the first bytes can be unpacked.** From then on the disk has work anyway, and a slow one needs its time for a sweep. By unicast it therefore never begins.
- **Reads are asked for in pieces of 128 KiB.** Linux follows a piece of advice only as far as the disk's read-ahead. So a frame's sources of 8 MiB had been read ahead for their first MiB alone.
- **Hashing from the cache, and gathering, ask 4 MiB ahead.**

Pieces take their room earlier, beside the rows. The rows are no longer than the pieces that have literals, so the whole is no more than before.

## What it gained

**The real game showed no gain.** In [the benchmark](timing-the-disks.md) the update took 11.4, 11.6 and 12.3 s before, and 12.1, 11.4 and 11.0 after. Its CPU time rose from 2.6 to 2.8 s/GB, to 2.8 to 3.1. I had expected 3 s from the profile above, which was of a busy Xeon whose modelled drive was slow to answer.
The benchmark's core was busy for about half of the time with both. I have no profile from after the change, so I don't know how much of this game is copied ahead.

**A shifted pack gains a quarter, so it stays.** In a game of 0.8 GB, a pack of 450 MB got a new header and 120 MB of new bytes. One release build took its patch at 300 Mbit/s to SATA, with copying ahead switched on and off in turn, on a busy machine.

| | On | Off |
|---|---|---|
| Seconds | 6.27, 6.18, 6.16 | 8.33, 8.22, 8.09 |
| Of those, after the last packet | 2.49, 2.41, 2.38 | 4.56, 4.45, 4.32 |
| CPU s/GB | 2.37, 2.36, 2.25 | 2.42, 2.39, 2.30 |

That is its best case, where nearly every old piece is only moved. The real game changes thousands of small files, and a piece with one new byte must wait for the patch.

That game's patch takes its line 3.6 s and the core about 6.3, so 10 s need the two to overlap, or no wait for the disk at all.

## Not built

| Design | Why not |
|---|---|
| Read a patch's sources into the cache while it arrives | A console's cache holds a third of this game's |
| Read long copies past the cache | It takes a third of the processor's time, but a hard disk would read those files again to hash them |
| Hash long files before they move | It would gain about 0.3 s here |
| Carry one survey's findings to the next | All the looks, with their searches of the manifest, are about 0.7 s |
