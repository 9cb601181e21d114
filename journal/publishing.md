# Hash first, upload once, and let the edges pass it on

A publish has to put 48 GB on 13 of 24 edges, at half the speed of a copy or better, and leave nothing half done whatever
fails.

## Options

| Option | Verdict |
|---|---|
| The command sends to every edge | Not built: the operator's line would carry 13 to 24 copies. |
| Upload to one edge, then the others fill | Not built: two full transfers, one after the other. |
| Hash while uploading | Not built. It saves one read of the file. But until the last byte nothing can be proven, so edges would need a second, unproven way to receive, relay and resume. |
| Hash first, upload to one edge, others fill from it meanwhile | Chosen. |

With the hash known, an upload is a fill like any other. Resuming, a repeat that sends nothing (68 ms for 200 MiB), and
catching a file that changes all come from the same proofs. Hashing took 7 s of CPU for 48 GB, on a sparse file that cost
no disk reads. A file too large for the page cache is read from disk twice.

## Speed

`scripts/publish-speed`: 700 MiB to three edges on one disk, against three parallel `cp` and `sync`. The machine was
shared, with load averages from 50 to over 300, so only alternating runs can be compared. Publish times are in seconds.

| Change | Before | After | Kept |
|---|---|---|---|
| Reuse receive buffers (7855720), on disk | 2.41, 2.19, 1.73 | 1.55, 1.12, 1.09 | Yes |
| The same, on a memory disk | 2.40, 1.68, 1.84 | 1.86, 3.03, 1.70 | |
| 4 MiB batches, read ahead (966ea02) | 0.95, 1.19, 1.28, 1.14, 1.27, 1.26 | 1.29, 1.22, 1.21, 1.37, 1.68, 2.63 | No |

A profile showed page faults from a fresh buffer for each block, hence the first change. Its runs were taken build by
build, not in turn, and the memory disk shows no gain, so the effect is unproven. The second was a wrong guess: that
hand-overs between threads set the pace on a loaded machine. It gained nothing and raised an edge's peak from about 40 MB
to 60.

Over all 27 runs of the kept code on disk, publish had a median 0.76 of the copy's speed, and 0.35 at worst. On a memory
disk the median was 0.39, which misses the target. The next thing to try is several QUIC connections for one transfer,
measured on a quiet machine.

## What went wrong

- **A withdrawn object kept its disk for half a minute.** The benchmark showed it, by stalling between runs. The command
  exits without closing its streams, so the edge held the object for the 8 s idle timeout, and then treated it as
  a finished publish that the log might yet list, for 29 s more. In-process tests closed their streams and never saw it.
  An edge now ends the hold itself when the log lists the name.
- **Revoking waited for a ready edge**, like every other command. After an outage that is too late, since the new leader
  has by then committed its first keys. It now goes to every edge at once, quorum or not.

## Freeing without losing a confirmed copy

An edge can count toward a majority while cut off from the log, so "my catalogue doesn't list it" is no reason to delete.
An edge with a lease has seen everything committed more than a lead and an epoch ago (19 s). A whole copy is therefore
freed only under a lease, and 29 s after its publish let go. Partial copies never counted, and go after 5 s. Measured
after a SIGKILL of the command: 13 s.

## URLs and pipes

Hashing first means that a source which can be read only once has to be kept somewhere. The command spools it, which is what an operator did by hand with version 0.1.
These are medians of alternating runs to three edges on 4 cores, where 0.1 used `cat` or `curl` and then `publish`.

| | File | Pipe | HTTPS |
|---|---|---|---|
| 1 kB, 0.1, ms | 70 | 75 | 104 |
| 1 kB, now, ms | 94 | 117 | 116 |
| 3 GiB on a memory disk, 0.1, s | 14.7 | 19.2 | 23.2 |
| 3 GiB on a memory disk, now, s | 14.9 | 20.1 | 21.0 |

A small publish is 12 to 42 ms slower. It now makes more calls, to check and add to the [record of changes](restoring.md), though that was not measured apart. For a large one,
three runs overlap in every column. A profile of the edges was flat: nothing but the kernel's wake-ups took more than the 8% of BLAKE3. Sending while spooling
would save a quarter of a pipe's time at most, and needs the unproven way to receive that was turned down above.
