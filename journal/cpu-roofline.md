# The roofline of a console's CPU

**Problem.** A file took 3.3 to 3.9 CPU seconds a GB on the machine of [the last timing](timing-the-installs.md). The target is 1.6 with sampled tags, and 2.0 without.

## Where the time goes

This is a profile of a release build with no LTO, for 2.4 GB at 940 Mbit/s to NVMe, on a Xeon of 2.1 GHz with AVX-512. It added up to 2.32. The same build took a fifth more in a busier minute, so only one profile's figures can be compared.
A floor is the same code alone in a loop, or `code_speed`. One core of this machine reads or writes memory at 10 to 12 GB/s, so each pass that leaves the cache costs 0.09, unless it overlaps other work.

| Step | s/GB | Floor | What sets the floor |
|---|---|---|---|
| The socket | 0.19 | 0.14 | The kernel's copy, from another core's cache |
| Decrypting | 0.27 | 0.21 | The library, with 40% spent on setting up each packet |
| Waiting for the key | 0.16 | 0.04 | One write and one read of memory, behind the ciphers |
| Tags, and the copy into a row | 0.08 | 0.05 | |
| Books for each packet and row | 0.19 | 0.05 | Estimated |
| A row's checksum, and its copy to the pool | 0.13 | 0.09 | Stores past the cache |
| Writing and reading rows, in the kernel | 0.12 | 0.05 | Direct requests of 1 MiB |
| Checking rows, and sorting them into columns | 0.19 | 0.18 | Two passes over memory |
| Solving | 0.32 | 0.30 | The second-level cache: 18 loads of each byte, at 4.4 cycles for 128 |
| Gathering and BLAKE3 | 0.32 | 0.26 | One pass over memory, and the library |
| Blocks' checksums, and the read-back | 0.13 | 0.11 | One pass over memory |
| Writing blocks, and all else | 0.22 | 0.05 | |
| **All** | **2.32** | **1.53** | |

So **1.6 is 1.05 times this design's floor,** on this machine, and no step is far from its own but the wait for the key and the books.

## What was tried

The first rows are from a loop that decrypts, queues, checks and copies packets as a console does. Decrypting alone took 0.216.

| Change | s/GB, before | After | Kept |
|---|---|---|---|
| Queue a symbol by plain stores, to memory that was asked for 8 KiB earlier, and not by streaming 64 KiB at once | 0.080 | **0.019** | Yes |
| Stream each symbol by itself | 0.080 | 0.113 | No |
| Plain stores, with nothing asked for | 0.080 | 0.133 | No |
| Ask for no symbol before it is checked | 0.039 | 0.015 | No: [an EPYC needs it](shared-memory.md#cpu-time) |
| Copy a row to memory that was asked for meanwhile | 0.064 | 0.053 | No |
| CRC-64 in place of XXH3, for a warm row | 0.022 | 0.005 | No: it needs wide carry-less products, and a new format of rows |
| Encode source rows in order of their degrees: solving | 0.32, 0.33 | 0.31, 0.31 | Yes |
| Load the next slice during all passes, and not only the last: solving | 0.31 | 0.34 | No |

In the real profile, the queue fell from 0.77 of BLAKE3's time to 0.30, which is 0.09 s/GB. I had expected the solver to wait for memory and for branches. Counting its terms showed that it waits for the cache's bandwidth, so only a code with fewer terms would help.

**[The benchmark](timing-the-disks.md) found no gain.** It ran on an EPYC, where a file took 3.1 to 3.6 s/GB after these changes and 3.2 to 3.4 before. The floors here say little of that machine, and I have no profile of it. It also ran several homes at once, with their modelled drives, which share its caches and memory.

## Sampled tags were not built

They would spare the queue and the tags, which now cost about 0.13 in all. For that, every row would be stored with its tags and keys, by the library, the C receiver and the simulation, and a forger could force a second decode.

A second design needs no stored tags. GMAC is linear, so symbols can be summed into secret buckets as they arrive, and only the sums checked. But the sums cost a pass of their own, and rows must still wait in memory for the key. By the floors above it would save 0.06.

## Others that were not built

| Design | Gain, by the floors | Why not |
|---|---|---|
| Our own AES-GCM | 0.13 | [As before](decode-speed.md#more-designs-for-the-cpu-time): consoles lack AVX-512, and adopters would have to review it |
| Solve rows where they were read, with no sorting or gathering | 0.1 at most | Cells that lie 16 KiB apart share a few sets of the cache |
| Read a folder back against checksums from its staging, and not by BLAKE3 | 0.09 | The read-back is then bound by memory, and would prove less |
| Keep the books by the batch | 0.1 | They are in over thirty functions, and the rate's controller wants each packet's time |
