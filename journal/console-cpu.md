# A console's CPU time

The target is 1.0 s for each GB at 0.7 to 1 Gbit/s, kernel included. Whether a build meets it depends more on the hour than on the build:
400fe04 wrote a file for 0.84 s a GB, and 80 minutes later on the same machine for 1.6 to 1.9.

All figures are from a 32-core AMD EPYC virtual machine that other work kept at a load of 30 to 300. It has no hardware
counters. One build's CPU time varied by a third from run to run, so builds were run side by side, and small changes
were judged by their share of a `perf` profile. The scenario was `full-size.toml` cut to 2 GB and three consoles, with
no kill.

## Fast lines

A tenth of all samples fell on one instruction: the load that moved the assembler's result after a symbol had been
copied into its block. With 16 blocks of 256 KiB open, the symbol's place is out of cache. The result came back through
memory, and that load could not go ahead until the copy's stores had drained.

| Tried | Result | Kept |
|---|---|---|
| Prefetch the next symbol's place | The function with the stall fell from 10.3% to 5.2%; the prefetch costs about 2% | Yes |
| Box `ProvenBlock`, so the result fits in registers | 3.9%, with no hot instruction left | Yes |
| Prefetch the whole block before hashing it | BLAKE3 fell from 17.4% to 14.2%, and the prefetch cost 4.6% | No |

Side by side, in seconds a GB: 1.26, 1.34 and 1.40 before; 1.13, 1.21 and 1.20 after. Three later runs gave 1.12, 1.27
and 1.18.

The guess that BLAKE3 mostly waits on cold memory was wrong: with the block in cache it is only three points cheaper.
So hashing a block as it fills was not built. It would also have had to survive contested and rebuilt symbols. Nor was
decrypting straight into the block: the copy is now under 2%, and a forged packet would write there before its tag was
checked.

What is left: the kernel 22% (8% is its copy), AES-GCM and its set-up for each packet about 19%, BLAKE3 17%, the lab's
own check of every byte 7%, and many small parts.

### A second attempt

| Tried | Result | Kept |
|---|---|---|
| The fabric hands over every 1.5 MB, not 512 kB, with a faster parity kernel and header unmasking | Side by side: 1.29, 1.31 before; 1.15, 1.15 after | Yes |
| `ring` or `graviola` for AES-GCM | To seal 1,408 bytes: 235 and 305 ns, against 195 to 242 for `aws-lc-rs` | No |
| Payloads in whole AES blocks | The first reading was 195 ns against 314. Repeated, the order reversed | No |
| Fat LTO and one codegen unit | 1.46 to 1.60, against 1.49 to 1.59, and a slower build | No |

The first gain did not repeat everywhere. On a second virtual machine that ran nothing else, with six consoles and builds
in turn, it was 1.45, 1.48 and 1.64 before (779f9a0), and 1.49, 1.49 and 1.59 after (a1a32ae). On the first, at a load
over 1,000, three pairs went from 2.18, 2.57 and 1.64 to 2.48, 2.01 and 1.37. The host matters more than these changes.

### A third attempt

Eight runs of one scenario (six consoles, 2 GB) on a quiet machine spread from 1.02 to 1.30 s a GB, so changes were judged by BLAKE3's
share of the profile. Its work is fixed, so its share rises as the rest falls.

| Tried | BLAKE3's share | Kept |
|---|---|---|
| Before | 16.5% | |
| Inline the look for rebuilt blocks, whose empty result stalled as above, and do less arithmetic on times (c824c02) | 17.6 and 18.0% | Yes |
| With that, `prefetchw` in place of `prefetcht1` | 18.0 and 18.5% | No: within the noise |
| `prefetcht0`; `prefetchw` two symbols ahead; no prefetch | 17.5%; 17.3%; 17.4% | No |

That suggests 7% less CPU, which whole runs don't confirm. With eight consoles and 6 GB, the build before took 0.91 to 1.23 s a GB in
four runs, with a share of 19.6% in the fastest, and the build after took 1.14 in one. `aws-lc` spends about a tenth of the time on
setting up and finishing each packet.

## Writing a real file

`scripts/get-cpu` runs `get` at 1 Gbit/s into ext4. In a fast hour 400fe04 took 0.84 s a GB, and the build with a second thread and a
read-back 1.09. A third of that was the writing thread, and a third of its writes was ext4 reserving room page by page.

| Tried | Result | Kept |
|---|---|---|
| Reserve the file in runs of 8 MiB. Reserving all of it would make a download that has just begun take 48 GB | In a test of writes alone, with the whole file reserved, 0.23 and 0.27 s a GB fell to 0.15 and 0.20 | Yes |
| Let up to 1.2 MB gather in the socket, not 512 kB | With the above: 1.00 to 1.26, against 1.02 to 1.44 before | Yes |
| Direct I/O for the writes and the read-back (8e4a21e) | 2.19, 2.20 and 2.12, against 1.75, 1.86 and 1.69 in turn. The download took 21 to 25 s, not 19 | No |

Direct I/O needs a copy into aligned memory, and on a virtual disk each request costs the caller about what the page cache does.

### A file that does not fit in memory

Some runs took 4 to 6 s a GB, in 400fe04 too. Two thirds of the samples were then in the kernel's clearing of fresh pages for the page
cache, presumably because the host supplies a virtual machine's memory only when it is first touched. That drew attention to the real
case: a 48 GB title never stays in the cache, so it pays for every page and is read back from the disk anyway.

A small program wrote 1 GiB at 1 Gbit/s as the sink does, and read it back. These are CPU seconds a GB:

| Writing | Cost | Reading back | Cost |
|---|---|---|---|
| Leave it in the cache | 3.2 to 3.6, on fresh memory | From the cache | 0.07 to 0.08 |
| **Drop the pages after each sync** | 0.49 to 0.51 | From the disk, through the cache | 0.18 to 0.20 |
| `RWF_DONTCACHE` | 0.37 to 0.42 | Direct I/O, a block at a time | 0.17 to 0.21 |
| Direct I/O | 0.47 to 0.58 | **Direct I/O, 4 MiB at a time** | 0.04 to 0.06 |

`RWF_DONTCACHE` needs Linux 6.14, and its gain may only be work that moves to the kernel's own threads. With the two in bold
(edf60c4), `get` wrote 4 GiB with 5 GB of memory available for 1.56 and 1.79 s a GB, against 1.97 and 2.16 before, and ended a second
sooner. A file that fits is left in the cache, because reading it back from a hard disk could double a fast download's time.

The target is still missed. About 0.9 s a GB is spent outside the kernel, and the kernel adds 0.7 to 0.8 for the socket and the file.

## The planner

On the plan of 160 channels, the model plans a whole 48 GB download in 22 to 49 ms, which is nothing beside 48 s for its bytes. On slow
lines it matters: in `implosion.toml` cut to 200 consoles it was a fifth of a console's time, and consoles took 6.0 s a GB against
400fe04's 4.9. They spent about 21 ms planning in 55 s, and the model 6 ms on a whole download. Skipping channels that can't win, with
the same decisions, gained under a tenth and was dropped. The rest is in how often and how long it searches.

## Unicast

A console woke, and acknowledged, for every few packets: 13.5 s a GB on lines of 20 to 60 Mbit/s. While it is fetching,
it now lets up to 10 ms or 64 kB gather in the socket, which gave 6.4. It gives QUIC each packet's time of arrival, so
the edge does not take the wait for a queue. This first made lossy lines slower: see [edge-cpu.md](edge-cpu.md).

Multicast on a kernel socket gathers in the same way. Four `tidecast get` consoles in network namespaces, on lines shaped to
22 Mbit/s, took 19 to 43 s a GB without it and 9.8 to 11.7 with it, in three runs side by side. That includes starting and
writing the file. At 110 Mbit/s on that loaded machine, both builds left the channel for unicast. With less load they stay on it:
see [shaped lines](finding-the-line.md#lines-shaped-by-a-token-bucket).

The fabric already hands multicast over in batches, so in the lab a pause would only add a wake.

## Slow lines

With 400 consoles at 2 to 4 Mbit/s, the profile is flat: the scheduler has 10% and nothing else has 5%. Not polling a
QUIC link that nothing has stirred, with the changes above, took 20.4 s of CPU to 19.2 and 19.6. The rest is the cold
start of each wake, so only fewer wakes would cut it much. The system calls of a wake are unchanged.

## Coded rows: passes over cold memory

The target is 1.8 s a GB at 940 Mbit/s, from 3.7. These are single runs of the Rust library, with 2.4 GB to the modelled NVMe, under `perf`, while other work kept the machine's other 28 cores busy.
BLAKE3's samples varied by 9% between them, so smaller differences mean nothing.

| Change, each on top of those kept | s a GB | Kept |
|---|---|---|
| Rows from one pool, past the page cache, and one decoder for all generations | 3.04 | Yes |
| Our own GMAC for tags, which keeps the powers of its key (dab94893), and symbols end to end | 3.08 | Yes |
| The network's thread puts each row in the pool itself (576c17ff) | 2.82 | Yes |
| Prefetch 6 kB ahead of the queue's writes and 3 kB ahead of its reads, and gather 32 rows at a time (50e8b003) | 2.67 | No |
| Instead, streaming stores into the queue, prefetch 6 kB ahead of its reads, and gather 8 rows at a time (50e8b003) | 2.51 | Only the streaming stores |
| Those a segment at a time, which needs no new unsafe code (398d840c). This is `get`, with five parts and no `perf` | 2.26 | Yes |

**The wrong guess was that tags cost arithmetic.** The library's GMAC had 12% of the samples, and ours has 5%, but the total did not move. The time reappeared in `aes_hw_encrypt` and in the loop that reads the socket.
Both were only the first instructions to wait for the store queue, which was full of a symbol's copy to memory that had left the cache. A copy of 1.4 kB to cold memory ran at about 5 GB/s, and one of 16 kB over three times as fast.
So the gains came from removing the two short cold copies. Our GMAC stays because, with those gone, tags take about 1,300 samples where they took 3,100. It is used only with keys that are already public.

Prefetching ahead of reads gained nothing, and nor did gathering in tiles. On the busy machine each pass over cold memory costs about 0.1 s a GB however it is made. Seven are left: the queue's write and its read, the pool,
the read of rows, sorting them, solving and gathering, and the read-back is half of another.

What is left, in s a GB: solving 0.30, opening packets 0.27, the socket 0.25, switching threads and starting I/O 0.2, sorting and gathering 0.18, BLAKE3 0.14, tags 0.13, checksums 0.12, and many small parts.

Slices of 64 bytes in the solver, so that its work fits the second-level cache, took 2.41 where 128 bytes took 2.22. They were not kept.

**The target is missed.** In turn, on a busy machine, 0.4's `get` took 3.50, 2.92 and 3.34, and the new one 2.89, 2.52 and 2.67. The Rust library took 2.22 and the C library 2.18. An idle machine was not tried.
Next to try: one progress event for each batch and not for each row, and finding why `get` costs more than the libraries.

### Ordering the solver's steps

In a profile of `get` on a crowded machine, at 3.1 s a GB, the network's thread had 52% of the samples, decoding 37%, writing rows 6%, the sink's thread 3% and the read-back 2%.
So fewer progress events, which the sink's thread handles, can gain little. The largest single item was the solver's XORs, at 12%.

Each sum has a different number of terms, and often needs the sum before it. We expected sorted steps to spare mispredicted branches and waits.
These are the medians that `code_speed` gave for solving, in s a GB, in two rounds taken in turn:

| Order of the steps | No loss | 2% loss |
|---|---|---|
| **As peeling finds them** | 0.210, 0.197 | 0.315, 0.283 |
| The last pass sorted by number of terms | 0.198, 0.198 | 0.293, 0.290 |
| And peeling's passes by depth, and then by number of terms | 0.201, 0.205 | 0.304, 0.334 |

Neither gains anything beyond the noise, so neither was kept. A slice takes about 55,000 XORs of 128 bytes, at 1.4 ns each, and only fewer XORs would help.
The same build took 0.275 while the machine was busier, so neighbours change these figures more than either design does.

### Prefetching waiting symbols, again

Tags spend as long on a symbol as decrypting does, so we again tried to load the queue into the cache, 16 kB ahead of its reads. In one profile of each build, tags and the queue took 1.52 times the samples of decrypting, where they had taken 1.64.
That is under 1% of the whole. Three runs of 1.2 GB each, in turn at a load of about 100, took 2.93 to 3.17 s a GB with it and 2.66 to 3.01 without. It was not kept.
