# Why an overload outlasted its cause

## The problem

In two of five runs of `edge_load members 100000 --wait`, [the release](waiting.md) left the edge at all three of its cores for good.

The stand-ins had a retry rule of their own and ignored calls to hold off, so they were first given a console's real budget for retries, and the generator a trace by the second.
The fault then showed in all four runs that we tried, which all had the title on tmpfs. One had the old signature: 98.9% with keys after 30 s, for 68 s of CPU. In it, consoles' packets went from
54,000 a second to 90,000 within one second, with no rise in reports.

## What kept it going

| Cause | Change |
|---|---|
| A console repeated a report once QUIC's timer ran out, after about 30 ms. An edge that was that late got twice the packets, and stayed late | A console that channels serve, on a clean line, waits half a second |
| A shard read 64 datagrams in a pass, but gave up to 128 turns of unicast | While datagrams are unread, it gives one turn in 100 ms |
| A swamped shard limited only the turns that sent something. The others each began a read from disk | Every turn counts |
| The sweep counted every console with a fetch on its links again, so a queue cost CPU by its length | It leaves that while datagrams are unread |
| Turns went round all who waited. Each of them then held a block in memory, 7 GB in all, and got it in small pieces | One in the middle of a block goes first (f16eeb9) |

The first is 1fdcc99, and the next three are dda1366.

## Measured

The edge had three cores of a virtual machine of eight. Each cell is one run, and machines differed by up to a half in speed. *Slowed* means that other programs took half of the edge's cores for 10 s,
from 12 s after the release. *Cold* puts the title on tmpfs, where every block goes through a disk thread.

| Build | Calm | Slowed, and the minute after | Slowed and cold |
|---|---|---|---|
| Before | | 14 of 28 kbit/s of blocks sent, and still holding off | Held off for good, though not slowed |
| Only the second change | | 7 of 28, on a slow machine | Held off for good, though not slowed |
| The first four | No holds in three runs | Holds all but ended within 10 s, on a machine that 90,000 members filled. 20 of 26 | **3 of 28, for good** |
| Those without the first | 112,000 holds, and at three cores | Holds ended. 37 of 28, as it caught up | For good |
| Those without the second, the third or the fourth | No holds | | For good, in the two that were tried |
| All five, with 60,000 members on a machine about half as fast | | | Holds ended within 3 s. 35 of 28, and caught up after 30 s |

On a machine whose other cores were all busy, the finished build did not fit 100,000 members in three cores. With 0.03% of unicast it took 89,000 and stayed full. With next to none it held consoles off for 25 s, and then ran at 1.8 cores.

So the first change is the one that matters on a calm machine, and the last when blocks are not in the page cache. The second, third and fourth showed no gain alone in calm runs,
and single runs on unlike machines can't rank them. No stand-in's keys ran out in any run that counted that.

**An edge whose members alone fill it still stays full.** It makes offers until it has no time left, and never sends a member away. In the worst such run it had 92,000, held them off throughout the minute
that followed, and sent 4.5 of 26 kbit/s. Every key came in time.

## Wrong guesses

We expected the offers to be at fault, as they were paced by a fixed cost. They were already held back by a backlog, and the overload began after the last of them. That cost is gone: a shard makes 128 offers
in a tick, or none.

We then took the order of work to be the whole cause. With only that mended, the edge still collapsed.

## A silent stall

The trace also showed 15,000 consoles that waited for over a minute after the release with no word. A waiting console asks for nothing, so nothing answered it. One that has had no offer 8 s after the release is now refused
as `Overloaded`, and looks for room as any newcomer does. Telling it `Busy` every few seconds was set aside: that costs as much as a member, and keeps it from an edge that has room.

The price is a handshake for those who would have had their offer a little later. That was 0 to 0.9% of the crowd on an edge that kept up, and up to 11% on one whose cores were full.
