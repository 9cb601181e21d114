# Linux's stock receive buffer

## The problem

Where `net.core.rmem_max` is 212,992, as it long was by default, an ordinary user's socket holds about 185 packets. That is 2.3 ms of a line of 940 Mbit/s. The console took its own socket's drops for a full line.
In the benchmark's row `stock-buffer/940`, cut to 2.4 GB, the socket dropped 661,000 packets and the stretch was 3.45. By unicast it was 1.09, since that sender is not slowed by 2% of loss.

## Options

| Option | Outcome |
|---|---|
| Tell the user to raise the limit | A player can't, and a warning is no fix |
| Check tags 32 at a time, and not 50 ms of them at once (a6fa2796) | Kept, but the guess that this was the cause was wrong: the 3.45 is with it. The thread also sleeps to let packets gather, and shares its core with decoding, at a tick of 4 ms |
| A socket for each layer | Not built. The top layer is half of the traffic, so it only doubles the room, and tags must be judged in order of arrival |
| Several sockets for each group, with filters | Not built. The kernel would clone each packet for every socket |
| Lower the decoding threads' priority | Not built. A game that takes every core would then starve them |
| **A thread that only moves packets to 8 MiB of the process's memory** (1068f4bc) | 1.21, with 9,400 drops. Beside four busy threads on the same four cores, 1.40 with 85,000 |

The thread exists only where the kernel grants under 2 MiB. It asks for time slices of 100 µs, with which Linux 6.12 and later run it first when it wakes. Older kernels were not measured.
It sleeps between reads for as long as fills an eighth of the buffer, from 50 µs to 5 ms.

## What it costs

With no GRO, as in that row, the thread takes 1.7 CPU seconds a GB, of 5.2 in all. Most of that is one `recvmsg` for each packet, which the network's thread paid before. Over a fifth is its wakes.

Later, `get` took 1.22 and 1.19 on that row. At 400 Mbit/s, behind a token bucket of 1 MB, it took 1.21 with no drop. It took 1.52 there at idle priority on a saturated machine.

A least sleep of 150 µs gave 1.19 with 4,000 drops, and 4.3 s a GB where those two runs took 4.5 and 4.9. That is one run, and is worth repeating before it is taken.
