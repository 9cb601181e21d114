# An edge's CPU time

The targets are 100,000 members on 2 cores, and for one core 6 Gbit/s of unicast and 10 of channels. The machines are those of
[console-cpu.md](console-cpu.md): never quiet, and one build's time varied by up to a factor of two. So builds ran in turn, and small
changes were judged by their share of a profile. [Performance](../docs/performance.md#cpu) has the present figures.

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

### Why channels became dearer

`send_speed` fell by over a third from 400fe04. Timing could not separate the causes, so the samples of whole runs were sorted by
kind. Both builds send the same bytes, and BLAKE3 took the same time in each, which shows that the machine was as fast for both.

| Seconds of CPU | 400fe04 | b89bf84 | That, with bursts of 2 ms and no read-ahead |
|---|---|---|---|
| BLAKE3 | 2.51 | 2.52 | 2.59 |
| `sendmsg`, and the number of calls | 3.07; 396,000 | 5.41; 851,000 | 4.48; 683,000 |
| Parity | 0.70 | 1.39 | 0.53 |
| Copying and framing symbols | 0.93 | 1.48 | 1.06 |
| AES-GCM | 3.38 | 3.82 | 3.77 |

Half of the loss is twice as many sends: 97 channels every millisecond, against 76 every two. An earlier trial of 2 ms bursts gained
only 5%, and was misread: it left most of the sends, probably because the fastest channels then exceed one batch and keep the thread
at its pace for catching up. A quarter is read-ahead, after which a block is out of cache when its parity is made and its symbols are
copied.

Two changes won part of it back (2351bfa). The thread that reads and proves a block now makes its parity too, which fell from 9% of the
profile to 3%. A transmitter with over 40 channels wakes less often, and a channel's whole burst fits its buffer. That helps a small
fleet, or a large one with many titles. An edge with a few channels on each thread keeps its bursts of 1 ms, by which consoles measure delay.

| In turn on one machine, nine runs each | Gbit/s a core |
|---|---|
| 400fe04 | 8.7 to 11.6 |
| Before | 5.8 to 6.6 |
| After | 7.6 to 8.8 |

The rest is not regained. Packets are smaller, to fit tunnels, so each byte bears more of a packet's fixed cost. And 50 ms of read-ahead
at 10 Gbit/s is 60 MB, so symbols come from memory and not from cache. It stays, since a slow disk must not stall a channel.

### Many edges on one machine

A third of `real-morning.toml` no longer fitted 8 cores, and its 24 edges took 2.7 of them.

| Tried | Cores, for 24 edges | Kept |
|---|---|---|
| A transmitter of slow channels waits for two packets, or 4 ms | Transmitters: 0.74 to 0.48 and 0.60 | Yes |
| Between heartbeats, members are not expired and sources not listed, and a busy channel's new member is no news | Channel senders: 0.59 and 0.56 to 0.39 | Yes |

Heartbeats still take 0.85: each edge sends 230 a second over QUIC, and each is acknowledged.

## Members

The first load generator's stand-ins reported every 2 s and never fetched, and cost 22 to 30 µs a second. With the reports, joins
and repair of real lines a member cost 90 µs, and 20,000 collapsed a shard. The profile was flat. A member's 25 kB are out of cache
whenever it is touched, so each touch costs 10 to 20 µs whatever it does. The cure is fewer touches.

| Tried | Result | Kept |
|---|---|---|
| The shard reads repair from the page cache itself, with `RWF_NOWAIT` | The disk threads' 18 µs went, and the answer shares the report's wake | Yes |
| A report's repair leaves in one turn of up to 3 ms of the line, not two symbols at a time | With the above and fewer updates of links: 3.4 packets up to 1.8, and 90 µs to 49 | Yes |
| Prefetch a connection and its session. The sweep reads a dense summary and not the connection. One write to quinn for each turn | 45 µs, against 49 to 60 in other runs; within the noise, but `malloc` left the top of the profile | Yes |
| Reports every 5 s, and fewer acknowledgements | 0.58 packets up. With the row above, on a slower machine, about 70 µs fell to 54 | Yes |
| Huge pages for the heap | 90 to 83 µs in one pair, and within the noise in others | No |
| mimalloc, preloaded | 68 µs, against 73 for glibc with huge pages, in the one pair that kept all its members. It would be every console's allocator too | No |

Since then acknowledgements of repair wait for the next report, the sweep skips links that have no news, and a turn's buffer is sized once.
A member now sends 0.37 packets a second, and the profile is still flat: the kernel has 24%, the allocator 12%, and no function over 5%.
Two thirds of the cost is a member's five symbols of repair a second. Repair at unicast's best speed would
still take over a core for 100,000 members, so the target needs less repair, or repair that does not go through a QUIC stream.

### Members on coded channels

A fountain all but ended repair. In `changing-morning` it was 0.0002% of the bytes, all unicast was 0.03%, and a console sent 0.44 packets a second. No work on the edge's own speed was needed.

| 100,000 stand-ins, one run each | Packets up, a second | µs a member-second | Cores |
|---|---|---|---|
| Waiting | | 2.3 | 0.22 to 0.26 |
| 0.0002% by unicast | 0.42 | 11.3 | 1.45 |
| 0.03% | 0.37 | 16.2 | 1.95 |
| 0.03% | 0.45 | 14.9 | 1.76 |
| 0.03%, on a slower machine, after a release that [overloaded it](waiting.md) | 0.77 | 26.1 | 2.97, and it fell behind |

The costs below follow from those rows by subtraction, so they are rough. The floors are estimates.

| Work | Cost | Floor | What lies between |
|---|---|---|---|
| A packet, either way | 12 µs | About 2 µs, for a system call and its cipher | A connection's 23 KiB, which are out of cache |
| A key | One more packet every 10 s, so 1.2 µs a second | Nothing, if a report acknowledged it | [Not built](early-keys.md) |
| Repair | A core for each 4 to 8 Gbit/s | About 15, for two copies and the cipher | quinn's work for each packet |

No function has over 4% of the edge's time. The largest steady cost that is not a packet is the sweep of every session twice a second, which is nearly all that a waiting console costs.

### A member with a console's own retries

Stand-ins now use a console's budget for retries, and ask for their hash lists as consoles do. They miss the goal when they fetch 0.03% of their bytes, which is 2.8 Gbit/s and about 0.7 of a core.

| 100,000 stand-ins at 0.03%, one run on each of several machines | Cores |
|---|---|
| After [the overload's first four fixes](overload-that-lasts.md) (dda1366) | 2.34, 2.36, 2.65 |
| With huge pages for the heap, by `glibc.malloc.hugetlb=1` | 2.46 where the same machine had 2.34, and 2.31 where it had 2.35 |
| With blocks finished in order, and keys sent before reports (3ad5d88) | 2.56, 2.95, 2.99, on other machines |

The last change was then measured alone, in turn, twice on each of three machines.

| Machine | Keys in answers (f16eeb9, before its rebase) | Keys before reports (3ad5d88) |
|---|---|---|
| Fast | 2.23 and 2.24 cores | 2.29 and 2.27 |
| Middling | 2.75 and 2.81, with no holds | 2.92 and 3.00, with 55,000 and 189,000 holds |
| Slow | Full, with 93,000 and 92,000 members | Full, with 98,000. The second run was cut short |

So it costs the edge a little, for a fifth fewer packets from consoles. It stays, as `fleet-2m` bounds those.

The profile is still flat: copies have 5%, and nothing else over 3%. Channels take 13%.

### A shard that fell behind stayed behind

Some runs of 6,000 members, a third of what fitted, ended with the shard at 100% and 10 packets up and 17 down for each member. An
acknowledgement that waits 25 ms in the edge's socket looks like silence, which drew up to 32 pings at 2 ms, each of which drew another
acknowledgement. Now timers run only up to the last datagram read while more are waiting, and pings are 25 ms apart. The first
change alone was not enough: one run of 10,000 still stuck, perhaps because the stand-ins were late too.

A shard that is offered more than it can carry still drops some members as well as refusing newcomers. Of 100,000 offered to three
shards, about 3,000 connections were lost while stand-ins retried at once. With a console's budget for retries, and the edge's later changes, 57 were. Their cause was not traced.

## Reading for unicast

At full size, repair asks for lone symbols from all over the object, and a miss read and proved a whole block.

| Option | |
|---|---|
| A cache of the last few seconds of channels | 6 GB on each edge, which the page cache already holds. Not built |
| Send the symbol unchecked, as the console proves its block | Rot would spoil blocks at consoles before the edge noticed. Not built |
| Keep a hash of each symbol for the last 32,000 blocks that were proven | Channels pass 5,700 blocks a second, and a proof takes 110 µs: by arithmetic, 0.6 of a core for ever |
| **Keep a 32-bit hash of every symbol** | 150 MB for 48 GB, and each block is proven once |

A symbol's read and check take about 3 µs. XXH3 guards against rot, not against whoever can write the edge's disk, and channels
never rely on it.

## Unicast

Encryption is an eighth of the profile. The cost is quinn's work for each packet, the kernel, and memory that is out of cache.

| Tried | Result | Kept |
|---|---|---|
| A shard wakes at most every 2 ms, and consoles acknowledge less often | Lab, 100 consoles, 32 shards: 20.6 s of CPU to 16.0 | Yes |
| Turns of 10 ms in place of 4, and no polling of idle connections | 3.1 to 3.8 Gbit/s a core | Yes |
| Turns of 16 ms; fat LTO; prefetching a turn's symbols; mimalloc | No gain | No |
| A disk thread proves each block, and quinn gets it by reference (until 84b55c6) | 5.0 and 5.2 in a fast hour, and 3.5 twice in a slow one | No |
| **The shard reads each turn's symbols from the page cache, and checks their hashes** | 6.0 and 6.7 in that fast hour, and 3.8 and 4.2 in the slow one | Yes |

We expected more from the last. It saves the proof and a thread's wake, but copies each byte once more, into memory that quinn holds
until it is acknowledged. Reading straight into that memory might gain 7%, and was not built.

These figures are from a benchmark whose consoles followed each other through 64 MiB, so that most blocks came from the edge's own
cache. It now puts each console at a place of its own in 1 GiB.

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

## Why edges in the lab became dearer than 0.4's

44384a4e and c8ee86aa ran in turn on 32 quiet cores, three times each.

| Scenario | Edges' CPU before, s | After | p99 stretch before | After |
|---|---|---|---|---|
| `implosion` | 79 to 83 | 104 to 105 | 1.109 to 1.112 | 1.116 to 1.124 |
| `failover` | 97 to 104 | 108 to 116 | 1.115 to 1.119 | 1.114 to 1.118 |
| `rotation` | 62 to 66 | 68 to 71 | 1.370 to 1.395 | 1.375 to 1.396 |
| `outage-recovery` | 100 to 105 | 124 to 146 | 1.326 to 1.337 | 1.301 to 1.308 |
| `choked-edges` | 89 to 91 | 114 to 131 | 1.154 to 1.155 | 1.151 to 1.154 |

In a calm part of `rotation`, the threads that drive bulk connections had 22% of the edges' time, against 14% in 0.4. Each edge was giving [its totals](watching-a-release.md#what-a-dead-edge-had-counted) to every other four times a second.
With 24 edges that is 2,200 streams a second. It now gives them to one at a time, and `status` asks every edge for its copy, where it asked four.
The latest copy is as fresh as before. Each edge that dies along with its owner can make it 250 ms older.

The first 60 s of `rotation`, with no events, were then run three times with three builds side by side. The five cores were overloaded, so the figures are rough.

| Build | Edges' CPU, s |
|---|---|
| 44384a4e | 11.3, 10.2, 10.4 |
| Totals go to every edge | 12.0, 13.8, 19.3 |
| They go to one at a time | 13.0, 11.1, 12.1 |

That is still 9 to 17% above 0.4, so the goal of less than 0.3's is missed. No limit of the hardware forbids it. The profile is flat, and switching tasks has over a fifth of it.
The log's thread has nearly a third, and each shard, idle transmitter and channel sender wakes 100 times a second. Waking those less often was not tried.
