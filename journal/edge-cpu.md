# An edge's CPU time

The targets for one core are 10 Gbit/s of channels, 4 Gbit/s of unicast, and 30 us for each member-second. The machine
and method are those of [console-cpu.md](console-cpu.md): it was never quiet, and one build varied by a third. The
benchmarks are `send_speed` and `edge_load`, in `crates/tidecast-edge/examples`.

## Channels

`send_speed` drives the real store, station and socket with 76 channels and parity. Each channel holds a block, so by
the time a symbol is sealed it has left the cache, and copying it took 15%.

| Tried | Result | Kept |
|---|---|---|
| Prefetch the next symbol while this one is encrypted | The copy fell to 5%. Side by side: 6.5 to 7.7 Gbit/s before, 8.0 to 11.0 after | Yes |
| Prefetch during a block's first parity symbol | About 1% | No |
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | Within the noise, here and below | No |

The last six runs gave 6.9 to 9.8 Gbit/s on the fabric's socket, and 7.7 to 10.5 on a kernel socket with GSO. What is
left is mostly the read from the page cache, BLAKE3, AES-GCM and parity.

### The sender waits on memory

Parity took a tenth of the profile. We took that for the kernel's loads and stores of its sum, and were wrong.

| Tried | Result | Kept |
|---|---|---|
| Add four sources in each pass | Parity went from 9% to 11%: the block had left the cache | Yes, with the next |
| Make parity straight after the block's proof | Parity fell to 3%, but zeroing the next buffer rose from 1% to 5% | Yes |
| Read into a buffer without zeroing it | The zeroing went, and the kernel's copy grew by as much | Yes |
| Prefetch two symbols ahead | Faster in three pairs of four, by 4% on average | No: within the noise |
| Fat LTO and one codegen unit | 5.7 to 7.6 Gbit/s, against 5.8 to 7.7 | No |

Side by side on the loaded machine, six pairs of three runs gave 5.5 to 6.8 Gbit/s before and 6.2 to 8.0 after, about 11%
more. In two further pairs the old build won once, with 9.5 to 10.3. On a second machine, in turn, it was 6.0 to 6.8 before
(779f9a0) and 5.8 to 7.7 after (a1a32ae). The target is still missed.

Each byte still crosses to memory three times, since 76 channels hold 19 MB of blocks. Proving 16 KiB at a time, just before
sealing, would make that once. It needs a finer tree on disk, and was not built.

## Repair

At full size, repair asks for lone symbols from several GB of blocks, and a miss read and proved a whole block.

| Option | |
|---|---|
| A cache of the last few seconds of channels | 6 GB on each edge, which the page cache already holds. Not built |
| Send the symbol unchecked, as the console proves its block | Rot would spoil blocks at consoles before the edge noticed. Not built |
| **Keep an XXH3 hash of each symbol of a block once it is proven, and read a symbol alone** | 1.5 kB a block, 50 MB at most, shared by the threads |

`send_speed repair`, three runs with the object in the page cache: proving the block took 79 to 93 us. A block's first
repair now takes 106 to 114 us, and each later one 3.0 to 3.3. So an edge with few members pays a quarter more, and
one with many far less. XXH3 guards against rot, not against whoever can write the edge's disk; channels never rely on it.

## Unicast

Encryption was 3% of the profile. The cost was waking, and finding each connection cold when it had a few packets to
send or one acknowledgement to read.

| Tried | Result | Kept |
|---|---|---|
| A shard wakes at most every 2 ms, and consoles acknowledge less often | Lab, 100 consoles, 32 shards: 20.6 s of CPU to 16.0 | Yes |
| Turns of 10 ms in place of 4, whole blocks given to QUIC by reference, and no polling of unstirred links | `edge_load unicast 100`, side by side: 3.1 to 3.8 Gbit/s. The lab run: 13.3 s | Yes |
| Turns of 16 ms | One pair: 3.3 Gbit/s before, 3.2 after | No |
| Fat LTO and one codegen unit | 3.4, 3.5, 4.0, against 3.4, 4.0, 4.2 | No |
| Prefetch a turn's symbols | The copy lost 2 points and the prefetch cost as much | No |

Repair is still copied. By reference, a console that asked for one symbol of each block could pin a block for each.

`edge_load unicast 100` gave 3.0 to 4.1 Gbit/s over its runs, with loopback's delivery charged to the edge. What is left
is spread over quinn's work for each packet, copies, and the kernel. The lab's figure is lower, because an edge starts a
shard for each core and a shard with three consoles spends its time waking: `extra/unicast-load.toml` gave 1.7 Gbit/s a
core with 32 shards, and 2.2 to 2.6 with 8.

### Fewer acknowledgements slowed lossy lines

On lines that lose 1% in bursts of three, median stretch went from 1.075 to 1.15, and the worst from 1.22 to 1.41. The
first guess was that the smoothed round trip now lagged, and showed a queue that had gone. Logging each cut of the window
showed otherwise: 235 of 415 came with no queue, from the rule that takes 5% loss for congestion. Over 400 kB, a few
bursts reach that by chance. That presumably happened before too, and cost less with prompt acknowledgements.

| | Cuts with no queue | Median | Worst |
|---|---|---|---|
| As it was | 235 | 1.164 | 1.469 |
| A queue must show in the latest sample too | 246 | 1.130 | 1.380 |
| Loss taken over 1.6 MB (kept) | 0 | 1.086 | 1.172 |
| Both | 1 | 1.086 | 1.235 |

The price is that loss with no queue, as from a policer, takes 55 lost packets to notice in place of 14.

Side by side with the old build, three runs had medians of 1.07 on gigabit lines and 1.06 to 1.07 on lossy ones, as it
did. With the machine's load over 100, gigabit lines stretched to between 1.1 and 2.3, and to 3.3 at a load of 2,400.

## Idle members

`edge_load members` holds stand-ins that report every 2 s and confirm each key. With 10,000 to 20,000 on one thread, a
member cost 22 to 30 us a second and 20 KiB, and an arrival cost 340 to 550 us, with its token and four joins. In some
runs at 500 to 1,000 arrivals a second, up to a tenth of the stand-ins did not end as members; the cause was not traced.

The profile is flat. Its largest part that was ours was the timer heap, at 4%: each acknowledgement's timer displaced
the idle timer, which was then queued again. It is now kept. The gain is within the noise.

A report still touches its connection twice, as quinn acknowledges it 25 ms later. QUIC's ACK_FREQUENCY frame could make
that once. It changes what is on the wire, and was not tried.
