# The wait after the last packet

## The problem

A console can't decode until it has nearly all of a part, so the decode of the last part is added to every download. The targets were
12 s for 48 GB, whose last part is 7.2 GB, and 2.5 CPU seconds a GB for a whole download. [Scratch space](scratch-space.md) has the first
design, in which one thread read rows, four solved, and the sink's thread wrote. It had also stopped reading the file back.

Figures marked *idle* are from an 8-core AMD EPYC virtual machine that ran nothing else. The others are from five cores of a busy one, where
one build's CPU time varied by half from run to run.

## The roofline

Seconds for each GB, idle, on ext4 with `discard` and no journal, in requests of 1 MiB. The figures in brackets are CPU seconds.

| Step | Through the page cache | Direct, from small pages | Direct, from huge pages, four at once |
|---|---|---|---|
| Write and sync | 0.95 (0.45) | 0.80 (0.12) | 0.54 (0.12) |
| Read from the disk | | 0.57 (0.10) | 0.28 (0.08) |
| Free the rows | 0.27 (0.07) | 0.28 (0.07) | 0.23 (0.06) |

Reading rows, writing blocks and freeing rows is 1.05 s a GB, or 7.6 s for the last part. A read-back makes that 1.33, or 9.6 s.
An earlier test found that direct I/O saved nothing. Huge pages matter to it here, probably as a request from small pages is split.

One core reads memory at 14 GB/s, and a decode goes through a generation about five times, which is 0.35 s a GB. BLAKE3 adds about 0.15.
The code takes 0.82 (0.14 to add rows, 0.40 to solve and 0.26 to prove), and 1.00 with 2% loss, when each column has its own equations.
On four cores that is under 2 s for the last part, so the disk is the limit.

## Reading back

[A later entry](read-back.md) has the present design.

| Option | Fault |
|---|---|
| No read-back | A disk that loses a write gives a wrong file that is called verified |
| As 0.2 did: at the end, and from the page cache if the file fits | From the cache it shows nothing of the disk. At the end it adds a whole pass to the wait |
| One page of each write | It misses the loss of part of a write |
| **Every block, past the cache, once it is synced** | A fifth of the disk's time in a decode. Built |

A right file comes before speed. Rot after the read-back, and a drive that answers from its own cache, are beyond any of these.
The direct writer is a second descriptor, whose closing looks like another program's to the watch on the file. The kernel merges equal
events, so the folder is watched too at that moment, which puts an event of another kind between any two closes.

## Two designs

`storage_load FILE 7200 4`, idle, with 1 GB of memory and cache, two runs each in turn:

| Design | Decode, s | CPU s/GB | Memory, MB | Disk, over the title |
|---|---|---|---|---|
| One reader and one writer through the cache, with no read-back (cca81ca) | 10.1, 12.5 | 2.6, 2.8 | 75 | 1.020 |
| Every thread reads and writes directly, with the read-back (fc827f5) | 12.8, 13.8 | 2.4, 2.4 | 69 | 1.013 |

**The 12 s are missed.** The second design pays for most of its read-back, but the disk rests while a generation is solved, and a second
decoder would take 51 MB more. At 0.55 GB/s the first part also takes 74 s, where the second arrives in 61 s at 1 Gbit/s. By arithmetic the whole
wait is then about 26 s on this disk, and 18 s if the first part were 80% and not 85%. From 0.7 GB/s on, 85% is better. That was not run.

| Change, on 2.5 GB | Before | After |
|---|---|---|
| Not looking for holes before each read, which waited for the lock that freeing rows holds: ms to load a generation | 85, 75 | 15, 18 |
| Reading back after the rows are freed, and reserving rows' room 4 MiB at a time, together: decode, s | 5.7, 5.2, 5.2 | 4.4, 4.2, 4.3 |

**The 2.5 CPU seconds are missed too.** A real `get` at 940 Mbit/s took 4.0 to 5.0, and the first design 5.3 to 5.4 in another hour.
On the idle machine, whose memory was fresh and so dear, 2 GiB took 6.2 and 7.4, and with 02b85f4 4.7 and 5.4. In a profile, 40% was decoding,
33% the network's thread, 23% keeping and freeing rows, and 4% the read-back. Tags are a third of the network's thread, since every symbol
is hashed a second time, after it has left the cache.

## Two more designs for the wait

In a decode of 7.2 GB, a generation takes 54 ms to read, 10 to solve and 30 to prove and write. The read is slow because the disk is meanwhile
syncing, freeing and reading back the generation before. So solving leaves the disk idle for a tenth of the time at most. We expected overlap to
win that tenth. These are three runs each in turn, of 2.4 GB on a busy machine (655e7e2):

| Design | Decode, s | CPU s/GB | Disk, over the title |
|---|---|---|---|
| **As it was** | 5.7, 3.7, 5.5 | 2.3, 1.7, 2.3 | 1.027 |
| Read the next generation into the page cache while this one is solved and written | 6.0, 4.4, 5.0 | 3.1, 2.5, 2.7 | 1.027 |
| Sync and free four generations at a time | 3.6, 5.4, 5.5 | 1.4, 2.3, 2.0 | 1.089 |

Reading ahead cut the read to 16 to 21 ms, and the write grew to 60 to 85. The disk seems to do one thing at a time, and **neither design gains anything
that this noise would show**. The whole 7.2 GB took 16.9, 13.8 and 13.6 s there, with 1.9 to 2.2 CPU s/GB, which four cores spend in 4 s.
No split into two parts helps either. Both parts fit in 12 s only on a disk that takes under about 1.5 s a GB, and this one takes 1.8 or more.

## More designs for the CPU time

A real `get` passes over each byte about 17 times. These are CPU seconds a GB in a profile of fe433b2, at 1 Gbit/s on a busy machine:

| Thread | Passes | Cost |
|---|---|---|
| Network | The socket's copy, decrypting, a copy to wait for the key, the tag, a copy into the row | 1.9 |
| Sink | The row's checksum, a copy into its buffer, a copy into the page cache | 0.8 |
| Checkpoints | Writing out and freeing pages | 0.3 |
| Decoding | Reading, the checksum, sorting into columns, 20 XORs in cache, gathering, BLAKE3, the block's checksum | 1.7 |
| Read-back | The checksum | 0.2 |

A pass that misses the cache costs 0.1 to 0.2 there, and eight or so must, since bytes wait for a key, for another thread or for the disk. An XOR of
128 bytes costs at least 1.7 ns in a bare loop, which makes 0.27 for the solver. With the ciphers and BLAKE3, that is already about 2 on this machine.

`scripts/get-cpu 2048 1000`, with builds in turn:

| Design | CPU s/GB | Kept |
|---|---|---|
| cb3f9c1 | 4.87, 5.35, 4.59 | |
| The decoder's changes below | 5.72, 4.69 | Yes |
| Those, and our own AES-GCM on 512-bit vectors (9ee9d34) | 5.10, 4.06 | No |
| All that, with rows written past the page cache, 256 KiB at a time (655e7e2) | 4.12, 4.49 | No |

**All miss the 2.5.** Runs in turn differ more than the builds do. Side by side, cb3f9c1 took 7.15, 4.10 and 5.21, and fe433b2 took 7.10, 3.94 and 5.13.
Direct writes made the download 1 to 2 s longer. They would also cost a hard disk a seek each, and a thousand generations leave memory for only 64 KiB of each.

Our cipher took 35 to 45% less time to seal, open or check a packet than `aws-lc-rs`, and gave the same bytes. That is at most a tenth of a console's time,
and only with AVX-512, which consoles lack. It was not worth a cipher that every adopter would have to review, so 980c330 took it out.

| Change, side by side | Before | After | Kept |
|---|---|---|---|
| Stores past the cache when sorting into columns | 0.19 | 0.09 | Yes |
| AVX-512, and loading the next slice while this one is encoded, together: solving | 0.74, 0.75 | 0.64, 0.68 | Yes |
| Gathering with each slice loaded in runs of 1 KiB: gathering and proving | 0.37, 0.22 | 0.45, 0.59 | No |
| Waiting symbols end to end, and not in a buffer each: the network's thread | 1.80 | 1.91 | No (985abab) |
| A solver with no branch for each sum, in a bare loop: ns an XOR | 1.8 | 2.0 to 3.0 | No |

Titles of 2 GB had hidden one cost. With a thousand generations, rows went to the page cache 16 KiB at a time. Their buffers now borrow the decoder's memory
until the first decode, which makes that 64 KiB (7c05165). In four runs each in turn, keeping rows fell from 0.99 to 1.38 CPU s/GB to 0.70 to 0.87.

## What did not work

- **XOR steps of one fixed shape**, so that no loop is mispredicted: 0.45 to 0.72 s a GB to solve, against 0.36 to 0.42. The loop waits for
  memory, not for branches.
- **AVX-512, slices of 256 bytes, and loading a whole slice ahead:** 0.32 to 0.42, which is within the noise.
- **Gathering 16 rows at a time** was slower than one, probably as rows 16 KiB apart share their sets in the cache.
- **Solving the equations before the last rows come** was not built. They take under 1 ms a column.
- Huge pages cost up to 0.2 s for a decoder's first generation, where a virtual machine's host has to supply them. Small ones cost about 0.05.

## One part or two

`get` of 1.1 GB on kernel multicast at 940 Mbit/s, into ext4:

| Channels | Whole download, s | After the last packet, s |
|---|---|---|
| The whole title's, seven runs | 12.3 to 12.9 | 1.5 to 2.1 |
| Parts of 85% and 15%, three runs | 11.2 to 11.4 | 0.25 to 0.41 |

A console used to take parts under 2 GiB only if it knew that leaves were fast, which it can't when it starts. It now takes them unless it
knows that leaves are slow. A wrong guess costs one slow leave of 2 s, of which the shorter wait gives back over half. A third part was not built:
with spares, four channels are six fastest lines.

## Strided or consecutive generations

Consecutive generations are 6194bef, and the next commit reverts it. We expected them to decode faster, since each is one run of the file.
These are `storage_load FILE 2400 4` on ext4, four runs each in turn on a busy machine:

| Generations | Decode, s | CPU s/GB |
|---|---|---|
| Strided | 5.2, 5.6, 3.3, 4.4 | 2.5, 2.5, 1.7, 2.3 |
| Consecutive | 5.0, 3.5, 3.4, 4.6 | 2.6, 1.8, 1.6, 2.6 |

Any gain is within the noise. On an idle machine, writing and reading 1 GB in the two orders differed by under a tenth. A hard disk would pay a seek for each
strided MiB, which was not measured.

Then `get --reuse` fetched 1,258 MB on kernel multicast at 400 Mbit/s, with an old version at hand. Each figure is one run:

| The old version lacks | Strided: MB received, s | Consecutive |
|---|---|---|
| One run of 63 MB | 90, 5.3 | 710, 19.6 |
| 30 scattered runs of 2 MiB | 110, 5.1 | 154, 5.0 |
| Its second half, 629 MB | 647, 16.0 | 1,270, 28.6 |

A channel gives every generation an equal share, so the emptiest one sets the time. With consecutive generations, half a copy saved nothing. **Strided ones stay.**

## A library's code or our own

CPU seconds a GB, idle, for 3,072 rows from coded rows alone, as the median of 15 runs. The library had one column of 1,368-byte symbols. cc3c966 has that benchmark.

| Code | Decode |
|---|---|
| `raptorq` 2.0.1, solving each column by itself, with no proof | 4.35 |
| Ours, adding rows and solving, with no loss and with 2% | 0.55 and 0.74 |

## The lab's consoles

An eighth of `real-morning`, with titles of 96 MiB, ran on four idle cores beside 02b85f4 on four more. Its consoles took 7.9 CPU seconds a GB
against 4.8, and its edges 64 s against 94. [The lab on coded channels](lab-on-coded-channels.md#a-lab-consoles-cpu) has what was done about that.

## A decode that takes long

While a console decodes, no edge owes it a block, so nothing told its application why no progress came. After 2 s of that, or of waiting for its disk, it now
gets `Event::Waiting`. The lab does not count that as an answer, so a starved host still shows.

## Downloads that went by unicast

Now and then a download took half of its bytes by unicast, and we suspected a console that fell behind. It was not: with a seventh of a core, a disk
held to 40 MB/s, or stops of up to 0.9 s, a console took at most 0.05% by unicast. The cause is a sender that skips packets while a console starts.
That is loss with no queue, which the console took for a cap on multicast. An edge with a ninth of a core showed it at once: 99% came by unicast.
With the rate controller of 21fc010, one run of the same case took 0.02%.
