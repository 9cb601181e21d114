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

Data is synced twice a second, and then the proofs are written. `examples/file_sink_pauses.rs` (in 400fe04) writes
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

## Reading the file back

400fe04 proved each block before writing it, and then trusted the file. A user who deleted, emptied or
replaced `PATH.partial` got "verified" and a wrong file. The reader had the same hole.

| Option | Why, or why not |
|---|---|
| Compare the inode before the rename | Kept, but it misses a write in place |
| Watch the change time between our own writes | A write in the same clock tick as ours is missed |
| A lease or inotify | A lease blocks the other program and sends a signal. inotify can't tell whose write it saw |
| Hash the whole file again with BLAKE3 | Sound, and doubles the hashing |
| **Keep an XXH3 of each proven block, and read back against those** | Sound against accidents, names the bad blocks, and lets each read be checked too |

Only the last was built. It costs one read of the file at the end: by arithmetic, 24 s for 48 GB on a
disk that reads 2 GB/s, and 8 minutes at 100 MB/s. A wrong file is worse than that.

## A lost record

Each hash in a proof stands for a whole subtree, and every subtree with no hole in it is the sibling of
one that has a hole. So the proofs of the missing blocks prove all the rest, with no new message. Where a
subtree doesn't match, 8 blocks of it are fetched, and their proofs narrow it down.

The test on kernel multicast, with 80% of 40 MB on disk, first failed with 73% of the object on the line.

| Guess | Result |
|---|---|
| Samples, then taken from the start, scatter the planner | Taking them only when needed gave 70% |
| It is not the record at all | An intact record gave 53 and 54% |
| A cancelled download never told its edge, which kept its channels going into the bridge's slow leave | Telling it gave 37, 42 and 45% |

## Which thread waits for the disk

The sink is not `Send` in the released interface, so the network moved to a new thread and the sink stayed.
That also covers an application's own sink, which a writer thread inside `FileSink` would not have.

CPU seconds a GB, for 400 MB at 1 Gbit/s over a veth pair into ext4, release builds, on a shared machine:

| Build | Runs |
|---|---|
| 400fe04 | 1.57, 1.63, 1.74, 1.60 |
| With the read-back and the second thread | 2.23, 2.27 |
| Then gathering up to 512 kB a wake, and XXH3 with AVX2 | 1.86, 1.79, 1.69, 2.00 |

The first and last rows were timed alternately, and the last also has a new rate controller, which took 5% by unicast.
The aim of 1.0 is missed. In a profile of the middle row, `pwrite` took 19%, sleeping and waking 18%, the read-back
and its checksums 9%, BLAKE3 7% and AES 8%. [console-cpu.md](console-cpu.md#writing-a-real-file) has what was tried next.
