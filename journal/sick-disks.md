# Slow disks, lost blocks and open files

## Judging a disk by the reads that consoles wait for

An edge with a full or slow disk said "serving". The candidates for a test of slowness:

| Test | Verdict |
|---|---|
| Write and sync a small file | Not built. A publish fills every edge's disk queue at once, so every edge would look sick together. |
| The time of each read as it ends | Not built. A read that hangs never ends. |
| Time spent inside reads, added up as it passes | Chosen. It covers hung reads, and shows when slow reads fill a reader's time. |

The count takes a lock twice for each read. In `read_speed` (128 MiB, the dev profile, 3 alternating runs on a shared machine),
16 KiB blocks were read at 14.0 to 16.8 Gbit/s with it and 13.1 to 16.6 without. For 256 KiB blocks it was 36.8 to 43.2 against
31.8 to 44.1. The cost is lost in the noise.

The trials delayed every `pread64` of one edge of three for 14 s, with `strace -e inject`, under three downloads. A block takes two.

| Delay | Load | Result |
|---|---|---|
| 40 ms | One channel on that edge | No fault. It kept its channel, and no byte went by unicast. |
| 40 ms | Four channels | The fault and the handover came within 2.1 s. **The fault ended 10 s later, with the disk still slow**, and channels came back. |
| 100 ms, after the fix | Two channels | The fault came within 2 s, and lasted until 10 s after the delay ended. |

The wrong guess was that one test could both raise and clear the fault. Once its work is handed over, a slow disk is not busy, and a
read of 72 ms passed. A raised fault now needs reads under 50 ms to clear. A disk that is limited in throughput but quick for a single
read still looks well when idle, which is why the fault lasts twice as long each time that it returns. No such disk was tried.

## A block that no edge has

Consoles got `Busy` for ever. Refusing every console of the title would have been simplest, but on release day it would end 200,000
downloads over one block that the operator can mend in a minute. So the title is served as before, and `Lost` replaces only the two
answers that could never end: `Busy` to a stalled console, and `Filling`.

Publishing again used to send nothing, because every edge said that its copy was whole. Mending only the blocks known to be bad is
not enough either, since an edge forgets them at a restart. A repeated publish now scrubs every copy. That costs one read of the
object on each edge, which is why `reschedule` is a command of its own.

## Open files

Each copy kept two files open, so publishing failed near 500 titles under the usual limit of 1,024. Raising the limit at start would
have moved the failure, since the stated limit of 65,536 titles needs 131,072 files. The store keeps the 128 most recently opened copies
instead. Filling had the same fault in another form: an empty disk started every copy at once.

With 1,100 titles and a limit of 1,024, an edge had 283 files open. One with an empty disk peaked at 289 while it fetched them all.
