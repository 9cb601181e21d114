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

## Writing a real file

`scripts/get-cpu` runs `get` at 1 Gbit/s into ext4. In a fast hour 400fe04 took 0.84 s a GB, and the build with a second thread and a
read-back 1.09. A third of that was the writing thread, and a third of its writes was ext4 reserving room page by page.

| Tried | Result | Kept |
|---|---|---|
| Reserve the file in runs of 8 MiB. Reserving all of it would make a download that has just begun take 48 GB | In a test of writes alone, with the whole file reserved, 0.23 and 0.27 s a GB fell to 0.15 and 0.20 | Yes |
| Let up to 1.2 MB gather in the socket, not 512 kB | With the above: 1.00 to 1.26, against 1.02 to 1.44 before | Yes |
| Direct I/O for the writes and the read-back (8e4a21e) | 2.19, 2.20 and 2.12, against 1.75, 1.86 and 1.69 in turn. The download took 21 to 25 s, not 19 | No |

Direct I/O needs a copy into aligned memory, and on a virtual disk each request costs the caller about what the page cache does. It
might still win for a file that is too large for the cache, whose read-back alone took 0.25 to 0.4 s a GB through the cache and 0.1 to
0.2 past it. That was not measured on a whole download.

The result is level with 400fe04, which did not read the file back. The target is missed on a busy host.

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
