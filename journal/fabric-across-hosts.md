# Shared links are modelled where the edges are

## The problem

Across 100 to 1,000 machines, a shared link's cap has to hold in sum, everyone below it has to lose the
same multicast packets, and no machine can carry more than about 650 Mbit/s or 60,000 datagrams a second.

| Where a link lives | Verdict |
|---|---|
| On one host | Exact, but all unicast goes through that host |
| A shard on each console host | Random loss can be agreed by hashing the packet, but queue drops can't. And 1,000 shards each get a sliver |
| **A shard on each edge host** | A packet crosses the tree once, before it is copied, so shared loss needs no agreement. There are 24 shards whatever the crowd, and one on a single machine |

Only the last was built. The same code runs on one host, where it is exact.

## Sharing a link's rate

Each shard gets its demand over the last 100 ms, and an even part of what is left. On a full link shares
follow demand, so all lose the same proportion, as in one queue. With four shards offered 2.7 times the
rate, every second after the first carried the link's rate to within 1%.

A shard lags a jump in its load. In a test where 40% of a link's rate moves from one shard to another:

| Variant | Dropped, of 46,000 |
|---|---|
| The link's own 50 ms queue | 532 |
| **200 ms more while the link has room elsewhere** | 0 |
| That, with half the spare rate given in proportion to demand | 165 |

The third was tried because of a harsher case: one 580 kbit/s channel on links of twice that rate, split
24 ways. It lost a quarter to a third of a 4 s run. An idle shard's rate there is 48 kbit/s, and its
queue held the 16 packets that every queue must, which booked the wire for almost 4 s. Making the shards
hold 16 packets between them cut the loss to 5 to 10%, in runs with fewer hosts. Favouring busy shards did
not help further (4 to 15%), and starves the shard that wakes next, so it was dropped. With eight such
channels on links of twice their sum, no link dropped anything. `fleet-200k.toml` leaves an idle
shard 35 times its channel's rate.

## The relay tree travels with the packets

The edge's host lists the hosts that want a flow, and each relay splits its list among 8 others. No host
keeps tree state, so there is nothing to repair: the origin stops naming a silent host as a relay. The
price is a few bytes for each host below, and 300 ms of loss under a relay that dies. The list also carries a
packet count for each host, because counting hop by hop would miss exactly those losses.

## Clocks

Boot times are unrelated, and consoles find their line's rate from packet spacing, so times can't simply
be restamped on arrival. A node adds the smallest difference that it has seen between its clock and a
peer's send time, and lets that grow by 0.05% to follow drift. In a test with 9 ms of jitter and 100 ppm
of drift either way, times stay within 0.1 ms.

## Gathering unicast

With a million consoles, the edges' hosts ran out of CPU in the fabric and their tunnels. A host sent what it had every millisecond,
so most frames held a packet or two. Unicast is now held for a time that grows with the number of hosts, and the modelled delay grows
by as much. Without that, a held packet would reach its line behind later multicast, and the hold would show as jitter.

| `feedback` example, 100,000 packets a second each way, two runs | Frames a second into the edge's host | Its node's cores |
|---|---|---|
| 12 hosts, no hold | 10,200 | 0.22 to 0.23 |
| **12 hosts, 3 ms** | 3,700 | 0.20 |
| 80 hosts, no hold | 22,200 to 31,900 | 0.38 to 0.43 |
| **80 hosts, 20 ms** | 4,700 | 0.27 to 0.29 |

That is loopback, where a frame is cheap. Across tunnels, with 45 hosts of consoles, an edge's host with 100,000 members spent 0.4 cores on
its node and 0.25 on its tunnel.

We expected a host of consoles to be limited by wake-ups. In a profile of 3,190 consoles of `fleet-2m.toml` on three cores, which were
94% busy, the fabric took 9% and the lab under 1%. The consoles' planner took about 45%. So the hold of 360 ms on slow lines was left
alone: a longer one would blunt the rate control that the lab is there to judge.

## Workers for a large crowd

With 16,000 lines on two workers, each was half busy, and nodes fell 0.2 to 0.6 s behind on machines with a core to spare. We guessed at
bursts, such as a key for every console, and gave a worker 2,500 lines at most. With 11,111 lines and four workers, 0.05% of packets were late,
against 0.35% before. That does not prove the guess, as the crowd was smaller too.

## A thousand hosts on one machine

| Run, on six cores | What happened | What changed |
|---|---|---|
| 1,952 consoles | Setting up took 100 s, and hosts lost host 0 | Scratch folders in memory. An idle node wakes only when something is due, and says that it is alive only to its sources' hosts |
| The same | Time 0 came for 962 hosts. Then the nodes, at the highest priority, filled every core and host 0 went silent | Nodes at normal priority, and 976 consoles on slower lines |
| 976 consoles | With the cores half idle, 9 hosts lost host 0 before the start, and one of them ran an edge | A 16 MB buffer on host 0's socket. The default holds about a hundred packets, and all hosts dial at once |
| The same | All 1,000 started together and wrote records, which merged in 0.4 s. The revocation hit exactly its 10 consoles. The run was void: nodes fell up to 18 s behind, and the starved edges refused everyone | |
| 100 consoles, on eight cores | Exit 0, with every event played and no host missing. It took 147 s, of which the scenario was 105 s | This is `thousand-hosts.toml` |
