# Unpacking a folder as it arrives

**Problem.** A first install stored its title, read it back, read it again to unpack it, and read the files back, one step after another. [The benchmark](rows-for-folders.md) gave three writes and four reads, and 1.4 to 1.7 times the time of the same bytes as one file. Generations were strided, so no frame was whole until nearly all were decoded. They are now long runs of the title.

## The design

- **The unpacker takes byte ranges, and knows nothing else.** It says which it lacks, takes any in any order, and makes them durable when asked. A sink of 200 lines joins it to a download. A mirror can feed it in the same way, and the crash tests do, on a disk in memory.
- **Frames are unpacked on the threads that decode,** two at once, so one inflates while the other waits for the disk.
- **A frame that straddles generations waits in memory, and then in a file of its own.** That file is a list of fragments with checksums. A strided title of 0.6 takes the same path, with every frame waiting.
- **There is no record of progress.** Staged pieces are proven by the manifest's hashes, as before, and a frame is needed exactly if it gives a piece that is missing.
- **Rows go after a sync of the staged files and fragments.** The file sink's checkpoints do this, behind the trait `Durable`.
- **The manifest and the table come first, by unicast.** That is about 1 MB for 28,000 files, or for 48 GB. A title under 256 KiB comes whole in the same request.
- **A title is still stored** for a preload, a chain of patches, a download that an earlier release began, or a patch whose pieces don't fit beside the old build. Old bytes may be freed only once all has arrived, and the stored patch is what has arrived.
- **The read-back keeps up to 192 reads in the disk's queue,** by Linux's asynchronous calls, from one thread. Each file gets its name as soon as it is proven, at the pace of the bytes. If the disk proves slow, the remaining files are read in the order of their blocks.

## Designs that I did not build

| Design | Why not |
|---|---|
| Pass bytes to the update's own thread | It needs another copy and a queue, and inflating would take turns with waiting for the disk |
| Keep straddling frames in one sparse file | exFAT has no holes, so it would take the title's whole room and be filled with zeros |
| Cut frames where generations end | The full title's encoder is frozen, and a build must not depend on a fleet's layout. Fragments cost 2 to 3% more writes |
| Keep unicast blocks until their generation is decoded | The console already copies them to its rows for a sink that can't read them back |
| Hash pieces only when they are read back | It would save about 0.2 s/GB. But a malformed build would be found only after the old one had made way |
| A pool of threads for the read-back | Their requests reach a hard disk out of order, and each costs two switches |
| io_uring | Containers often forbid it |

## What each step gained

These are single runs of `tidecast-bench folder`, with one core for the console, a development build, and a machine with three times as much work as cores. That makes every CPU time longer, so only figures in one table can be compared. The runs of `debian` were being profiled.

| Stretch | 0.6, on a quiet machine | Unpacking | And the new read-back order | The same bytes as a file |
|---|---|---|---|---|
| `packs`, 940, NVMe | 1.77 to 2.35 | 1.38 | 1.40 | 1.31, 1.30 |
| `packs`, 940, SATA | 2.45 to 3.44 | 1.60 | | 1.52 |
| `packs`, 300, hard disk | 3.31 | 2.00 | 1.97 | 1.94, 1.93 |
| `debian`, 940, NVMe | 2.36, 3.14 | 1.70 | 1.55 | |
| `debian`, 940, SATA | 3.05, 3.53 | 1.96 | 1.89 | |
| `debian`, 300, hard disk | 4.39 | 2.18 | 1.77 | |

`packs` writes 2.07 titles and reads 2.01 on an SSD, where it took 3.03 and 4.01. On a hard disk that is 1.09 and 1.02. It takes 0.6 to 0.9 CPU s/GB and 22 to 24 MiB more than a file.

The fourth column also has two smaller changes: decodes no longer wait for the sync of the generation before, and only two threads take spans. The profiles of `debian` tell them apart.

| Seconds after the last packet | Unpacking | With those changes | The limit, estimated |
|---|---|---|---|
| NVMe: decoding and unpacking the last fifth | 2.8 | 1.6 | 1.2 of CPU |
| NVMe: reading back and naming 28,042 files | 3.8 | 3.3 | 0.7 of the drive, and 2.9 of CPU |
| SATA: the same two | 4.2, 6.5 | 3.5, 6.0 | 2.0 and 4.0 of the drive |
| Hard disk: the last decode and sync | 3.7 | 1.0 | 0.5 |
| Hard disk: reading back and naming | 35 | 24.5 | 21 |

## What stands in the way

A game of many small files misses 1.1 times a file on a fast SSD, since its end is all CPU time. Of the 2.9 s above, 0.7 are BLAKE3, 0.6 are renames, about 0.4 are opening and asking, and the rest are the six times that each file is looked at, with their bookkeeping. `debian` is also 19% longer than its title, all of which is written and read back.

- **Staging a first install in its true tree,** and moving only the top folders, would save about 0.9 s of those 4.9. It needs moves of folders on every kind of disk, and a second way to resume. I did not build it.
- **The last of five parts is decoded after the last packet,** for a file too. Ten parts would halve that wait.

## Folders in the lab and the simulation

`tidecast-disk` now takes a kind of folder, `packs` or `loose-files`. It makes the calls of one file, and adds the folder's other bytes, its fragments, and CPU time for each byte and each file. Those times are 0.7 of the busy machine's, the same share as the model's older time for solving. It does not tell writes through the cache from direct ones, and nothing counts its calls against the real ones.

| Stretch, simulated at 1.75 GB | A file | `packs` | `loose-files` | `debian`, measured above |
|---|---|---|---|---|
| 940, NVMe | 1.26 | 1.26 | 1.37 | 1.55 |
| 940, SATA | 1.56 | 1.56 | 1.66 | 1.89 |
| 300, hard disk | 1.64 | 1.65 | 1.79 | 1.77 |

It fits the hard disk. It flatters SSDs, where the real core also has to receive.

## What went wrong

- **A decode counts held blocks as rows.** The manifest's blocks, and frames whose pieces the folder has, are held but can't be lent to it, so their generations would have come up short. With channels, the sink now asks for those bytes along with any generation that lacks others.
- **I first unpacked whenever no old file had to make way.** But a player's long file counts as making way only once the update is short of room, so one that fitted was refused. An existing test caught it.
- **A disk with exactly the room that the error had named filled up again,** since a frame is briefly there as both fragments and pieces. A full disk now brings on a sync, which frees spent fragments, and one more try.
- **Most of my first crash test's kills came before the first byte,** while names were being tried. It now counts the kills that leave some of the title saved and some lacking.
- **[A patch that was all staged needed its room again.](bugs/bug-1680-staged-patch-was-asked-for-again.md)**
- **[On exFAT, a killed install no longer fitted.](bugs/bug-1681-gaps-were-counted-twice.md)**
