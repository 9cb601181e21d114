# Store every block's whole proof, not the tree

A sender must prove each block before sealing from it, or bit rot becomes nonce reuse. That read is on the path that has
to seal and send 10 Gbit/s a core, and a 256 GiB object has 2^20 blocks, so its tree (64 MiB) can't simply sit in memory
for every title.

## Options

1. **A tree file**, with each node once: 64 bytes a block, and one `pread` for each level.
2. **A proofs file**, with each block's proof written out: 32 bytes a block for each level, and one `pread`.
3. **Either, mapped.** Not built. Mapped pages count as the edge's resident memory, a failing disk becomes SIGBUS, and the
   block has to be copied anyway, since bytes that can change after their proof are not proven.

Proven reads of a cached 1 GiB object on one core, in Gbit/s. Four alternating runs each, on a busy machine. The tree
reader is commit 811cf1f.

| Block | Tree file | Proofs file |
|---|---|---|
| 16 KiB | 7.8 to 9.5 | 15.5 to 17.6 |
| 64 KiB | 21.5 to 25.2 | 26.9 to 34.7 |
| 256 KiB | 28.4 to 36.0 | 31.7 to 39.3 |

## Why the proofs file

Speed alone would hardly decide it for large blocks. What did:

- One flipped bit next to the root of a tree fails half the object's blocks, on every channel at once. In a proofs file it
  fails one block, and mending that is the same fetch as for bad data.
- A block arrives with its proof, so filling is two writes. Only the publisher has any tree code.
- There is no progress record. After a restart the edge proves what is on disk, up to the first failure.
- Only proven bytes are written, always to the same place, so two edges can fill one shared folder with no lock.

It costs 105 MB for 48 GB in 256 KiB blocks, where a tree would take 12 MB.

The version and the layout are in the folder's name. A header would be the one part of the files that no proof covers and
no peer mends.

## Healing

From a failed read to a good one, for 50 blocks of 256 KiB, with three edges on loopback:

| Peers | Median | Worst |
|---|---|---|
| Both up | 3.2 ms | 7.2 ms |
| One just stopped | 5.5 ms | 25.6 ms |

The second row's tail is the 20 ms after which another peer is asked.
