# How often a console speaks

## The problem

The goal is 0.4 packets a second from a member. Consoles reported every 2 s, or every 16 MB, and a third of `real-morning` sent 2.79.
Half of that came from the 1% without multicast, which acknowledged nearly every other packet.

## The decision

A report every 2 s was needed only in trouble, and the rule of 16 MB only because blocks that await repair take memory. So the console
still looks that often, and reports early only for those reasons (72b5a02). The edge names the usual interval, and the console says which
it is keeping, so the edge knows when it is silent.

| Packets a second, in a third of `real-morning` | Before | After |
|---|---|---|
| Fibre | 1.25 | 0.59 |
| Cable | 1.05 | 0.55 |
| Copper | 1.77 | 0.69 |
| Wi-Fi | 2.74 | 2.29 |
| No multicast | 141 | 40 |
| All | 2.79 | 1.41 |

The goal is missed on all but slow, clean lines. Reports are now 0.2 a second. The rest is acknowledgements of repair, and two or three packets
for each change of channel. Wi-Fi homes count as in trouble most of the time.

Acknowledging every 25 ms doubled the length of the congestion controller's rounds, and two of its tests failed: a line that recovered
tenfold was a third full after 1.5 s, and beside Cubic unicast got 18% of the line. The controller now starts up again when the bandwidth
keeps growing, and both pass. Its share beside Reno on a short queue fell from 60% to 38% in those tests.

## Set aside without being built

| Option | Why |
|---|---|
| One report in 10 s, with each key | It would save 0.1 to 0.2 packets a second. But all reports would come in one 2.5 s window, so a channel would hear of most shared losses too late to mend them, and an edge could notice an outage too late for promise 3 |
| Acknowledgements that wait for the next report | quinn lets a peer ask for no more delay than a round trip or 25 ms, and would repeat its packets meanwhile |
