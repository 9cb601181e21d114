# A resume record that is never trusted

## The problem

A console writes 48 GB in place, in any order, and may lose power or have either file damaged.
Promise 1 has to hold for bytes read back after a resume, and damage should cost only the bad blocks.

## What the record holds

| Option | Record for 48 GB in 256 KiB blocks | What damage costs |
|---|---|---|
| A bitmap of blocks held | 23 kB | Rot in the data can't be seen until the final hash, and then not located |
| The hash tree, filled in from proofs | 12 MB, and up to 18 writes a block | A bad node near the root costs half the object |
| **Each block's own proof** | 105 MB (0.22%), one write a block | One block |

The sizes are arithmetic; only the last option was built. With it the record needs no checksum and
no atomic update: a torn write is a proof that fails. The header only lets the check start before an
edge is contacted. If it is damaged, the check runs against the edge's root instead and loses nothing.

The price is that a resume reads everything back: 0.33 to 0.39 s a GiB from the page cache, and
otherwise the disk's speed. So it happens in `FileSink::new`, before there is a connection to stall.

## Where the sync runs

Data is synced twice a second, and then the proofs are written. `examples/file_sink_pauses.rs` writes
1 GiB at 1 Gbit/s in 8 stripes and times each write. Three runs, on ext4 on a virtual disk, on a
32-core machine that was also compiling:

| Sync | Longest pause of the download's thread | p99 |
|---|---|---|
| On the same thread | 42, 44, 38 ms | 2.2, 2.1, 1.8 ms |
| **On another thread** | 19, 13, 21 ms | 2.2, 1.9, 1.7 ms |

The gap is smaller than expected, because this disk syncs 62 MB in about 40 ms. By arithmetic, a
disk that writes 200 MB/s would take 300 ms, which is 37 MB of packets for the socket to hold. A thread is
started for each sync, which needs no queue or lock, and nothing runs while a download is idle.

The record's space is reserved at the start, so that a disk that fills up can still take the proofs
of the blocks that did fit.
