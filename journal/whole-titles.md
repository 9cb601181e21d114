# Large titles go to edges whole, and channels no longer hop

## The problems

**Memory.** Channels were dealt one by one, and most of a title's channels read all of it. With five builds, a study of 0.6 put the fullest edge at 79 GB, or 104 GB with a site lost (estimated). Nothing warmed a standby. From a cold cache, an edge that sent 1 Gbit/s read 330 MB/s and took three times the CPU.

**Hopping.** In [the run of five million](where-the-time-goes.md#what-stands-in-the-way), an edge that stuttered gave all its channels to another, which then did the same, and one gap was 4.9 s. An idle edge wakes on time even on a busy host, so it always looks better than a sender. The second hop also comes before members have been told of the new standby, so each must be told at once, by an edge that is already short of CPU.

## Dealing

| Option | Verdict |
|---|---|
| Hash the title in place of the channel | The ten roles of five titles fall on ten different edges of 24 only one time in seven |
| Commit the senders in the history | It needs a quorum, and [can't follow deaths](senders-of-a-title.md#options) |
| Let every edge deal all busy titles in order | One death can move every later title, to cold edges |
| **Rank by what edges hold, from the claims in heartbeats** | Built. It adds no message, and nothing to the fleet's history |

A title of 1 GiB or more has one ranking. An edge that does not hold it counts all other large titles that it holds, in units of 4 GiB. The title's own sender and standby count only newer titles, and win ties. So a title avoids busy edges, stays where it is warm, and gives way only to a newer one. It then waits for as long as its standby needs to read it at 200 MB/s.

In a test, seven titles begin at once on 21 edges, and three choose the same edge. After 30 s each has two edges of its own, and no gap was over 80 ms. All seven senders then die, and each title goes on within 0.7 s at an edge that had been told to keep it warm. The edges that return get nothing back.

Edges of 0.6 rank by channel, so during an upgrade each edge might wait for another to start a channel. The second and third candidates therefore start a large title's unsent channel after 0.9 and 1.8 s, and all others after 2.7 s. Two senders make the same packets, so this can't reuse a nonce.

**The cost.** One edge now sends all of a title, which is up to about 6 Gbit/s and a core.

## Warming

One thread at the lowest priority reads what the edge sends, and then what it stands by for, in order. It rests for as long as it reads, stops at what fits in memory, and reads it all again every five minutes, since pages that nothing reads are evicted first. It also loads each generation's checks, without which the first row of each waits for a thread.

On a virtual machine, three edges each had their own copy of 2 GB, and began with empty page caches. The sender was killed while 40 consoles took about 3 Gbit/s of channels. These are single runs, and the second is of a development build.

| | Longest gap | Back at their rates, at most | Their p99 stretch |
|---|---|---|---|
| Whole titles | 0.43 s, with 2 MB read from the disk after the kill | 0.8 s | 1.25 |
| Before, with only that edge's share of the channels lost | 0.95 s | 0.5 s | 1.33 |

**Not done.** A title is warmed only once it is wanted. In that run its first sender waited for the disk in the first second, and passed the channels on. A title under embargo should be dealt and warmed before its release.

## Shedding

An edge that is short of CPU gives up half of its channels each second, and stops once it keeps up. Any impaired edge now waits until members know the standby, which is at once for one named with the channel, and otherwise after 15 s. It does not wait if its sends are refused, its disk is bad, no console hears it, or it misses three quarters of its time.

These are takeovers in a deterministic test of seven edges and one title of five channels.

| An edge is stopped half of the time while it sends | Without these two rules | With them |
|---|---|---|
| Over three channels, for 40 s | 90 | 3, and the title is then shared with its warm standby |
| Any channel, for 14 s | 40 | 4 |

## Rows from a tmpfs

A tmpfs refuses a read that may not wait, so every row went to a thread and back. The lab keeps titles there. On a host that sent about 1 Gbit/s, those threads took 0.4 cores and waited for another 1.0. Such a file is now read directly.
