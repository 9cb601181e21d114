# A download's memory and CPU time

## The problem

A download took 2.6 CPU seconds a GB, where the steps' floors add up to 1.2. It took 117 MiB at 940 Mbit/s, and up to 180 on a slow disk. There one generation waited in the rows' buffers while the decoder held the last, and 32 MiB more could queue for the disk.

## Memory

Rows and the decoder now take chunks of 16 KiB from one pool. The decoder's unit is a tile, which has one slice of 128 symbols. It takes tiles as rows are added, while the buffer that held those rows gives its chunks back. It frees them 2 MiB at a time as spans are proven, which is when the next generation arrives.

| MiB | Rows and decoder, before | After | Queue for the disk |
|---|---|---|---|
| Fast disk | 71 | 68 | 32 |
| Slow disk | 107 | 76 | 32, now 12 |

- **A decode can fall short after it has used up its rows.** It then gives them back, with source rows for the columns that it solved. Testing the equations first would have solved them twice.
- **A slow disk's rows still get only 56 MiB while nothing is decoded.** With 76, a power cut cost more than a test allows.
- **The shorter queue costs a hard disk on channel 0 about 6%** without the short dwell: 3.52 against 3.32, simulated.
- Sharing whole huge pages would have left the decoder as it was, but rows of a thousand generations pin every page.

**At 2.5 Gbit/s, 112 MiB are missed.** Packets wait up to 150 ms for their keys, which is 47 MB. With the decoder's 52 and the program's 16, the limit is about 113 before any row is buffered.

## CPU time

These are shares of a profile of 2.4 GB at 940 Mbit/s. The machine was so busy that every pass over memory cost about twice its floor, and the totals of 4.2 and 3.4 s a GB are from different builds, so only the shares mean much.

| Step | With few progress events | And the changes below | Floor, s a GB |
|---|---|---|---|
| Solving | 9% | 12% | 0.25 |
| Sorting and gathering | 11% | 12% | 0.13 |
| Decrypting | 9% | 10% | 0.17 |
| Checking tags | 7% | 3% | 0.12 |
| Copies on the network's thread | 7% | 5% | 0.04 |
| Checksums | 7% | 6% | 0.07 |
| BLAKE3 | 5% | 6% | 0.12 |
| Fresh pages | 2% | 1% | 0 |

- **Progress** is told every 50 ms and at each whole percent. Every row used to cost two thread switches, which a trial put at 0.33 s a GB.
- **Tags** were slow because their symbols had left the cache. The queue now loads them 8 KiB ahead.
- **Rows** are copied to their buffers past the cache. Between runs of decodes they have the decoder's memory, which makes their writes about three times as large.
- **Gathering** did not gain from reading tiles in order, as I had expected. Its stores wait for the span's buffer, so it now loads that ahead. That came after the profile, and is not measured.
- The schedule is asked once for each row, and not twice for each packet. No other book is kept by the batch: the rest is over thirty functions, of which none has more than 1.2%.

## Sampled tags were not built

Checking one tag in 16 would save about 9% of the second profile, and the 47 MB. Every row would have to be stored with its tags, the keys with the rows, and lateness judged before a key has come, in the library, the C receiver and the simulation alike.
That leaves the target for CPU time at 2.0 s a GB.
