# The gateway's extra write

## The problem

Through the gateway, a title is written once more than by `get`: to the store, and then by the client. The manual said that it took about as long. With the store and the client's copy on one modelled disk, it does not.

## The limit

HTTP sends bytes in order. Span `s` is in generation `s mod G`, so the title's first `G` MiB need every generation. On channels, the client can therefore take almost nothing until the download is over, and
everything must be stored meanwhile. The copy is a whole read and a whole write after the last packet. On a hard disk that is 20 s a GB, which adds 0.75 to the stretch at 300 Mbit/s.

Only generations that are runs of the file, taken in order, would let the copy overlap. That is another format, and a console that joins at any moment would still wait for the first part's turn.
From a relay, blocks do come in order, and the client gets them from the page cache: 1.15 on a hard disk at 300 Mbit/s, with the title written 2.05 times and read 0.01 times.

## What was done

The gateway checks each block as it reads it, and proves a stored title again after a restart. So its read-back only repeated a check, and it now goes without. That saves a pass of the disk, which the hard disk behind a relay has no time for:
it was 77% busy without it. A lost write now cuts one response short, as rot always did.

For the copy itself there were two designs. Figures are stretches for 2.4 GB, with the gateway and curl on one core.

| Reads | 300 Mbit/s, hard disk | 940 Mbit/s, NVMe |
|---|---|---|
| Through the page cache, with 16 MiB asked for ahead by `posix_fadvise` (30fe519d) | 2.30 | 1.52, 1.53 |
| **Direct, 8 MiB at a time, for up to four long responses** (160dd5de) | 2.74 | 1.41 |

The first cost the gateway 1.6 CPU seconds a GB, mostly for small pages and many small requests. With the second, the wait after the last packet fell from 6.9 and 7.6 s to 5.0 on NVMe.
On the hard disk it was 55 s with both, of which the drive needs 48. The 2.74 lost its time before that, in a download that received 1.48 titles and not 1.34.

## Reading one run while another is sent

With 2.4 GB at 940 Mbit/s, the gateway took 1.78 on SATA where `get` took 1.32, and 1.41 on NVMe where `get` took 1.17. Its waits after the last packet were 12.6 and 5.2 s, against 3.4 and 0.5.
The drives need 9.6 and 2.0 s to read and write the copy, which adds 0.47 and 0.10 to the stretch. With the 1.06 that headers cost, **SATA can't meet 1.35 through the gateway**, whatever the download does.

NVMe had 2.7 s to gain. A response waited for each run of 8 MiB with nothing to send, and then copied each chunk of 256 KiB on another thread. It now reads the next run into a second buffer meanwhile, and its chunks share the buffer.
These runs of 1.2 GB on NVMe took turns, on a machine whose load rose past 100. The second build also had [a prefetch](console-cpu.md#prefetching-waiting-symbols-again), which does nothing after the last packet.

| Reads | Stretch | Wait after the last packet, s | CPU s/GB, with curl's |
|---|---|---|---|
| One buffer | 1.54, 1.54, 1.62 | 3.05, 3.07, 4.76 | 4.74, 4.88, 3.98 |
| **Two buffers, and no copy** | 1.50, 1.53, 1.55 | 2.65, 2.88, 3.15 | 4.12, 4.72, 5.07 |

Each pair gained, but by less than we hoped, and any saving of CPU time is lost in the noise. The two changes were not timed apart, and no hard disk was tried.
Gateway and curl together take about 2 CPU seconds a GB more than `get`, which is the whole of the wait. So on one core the limit is the processor, and the next step is a profile that says how much of that is curl's.
