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

Reports were then 0.2 a second. Most of the rest was acknowledgements of repair, of answers and of unicast.

## Acknowledgements that wait

QUIC lets a peer ask for no more delay than a round trip or 25 ms. So the edge says in the stream when an acknowledgement can wait, and
stops that connection's clock meanwhile. Repair's acknowledgements then ride with the next report. Two designs were built for long runs of data.

| Design | Result |
|---|---|
| Acknowledge less often as a run of data ages (be18995) | Such a download lost a tenth of its rate, because the controller probed on stale acknowledgements |
| **Only while the controller says that it coasts (38bcbcd)** | Stretch 1.06, with 12 packets a second |

With word of a leave waiting too (c2c2c98), the same third of `real-morning` sent 0.63 a second against its bound of 0.8.
The manual of 0.2, in `docs/internals/retries.md`, has each kind of home.

The goal of 0.4 is met on most clean lines of up to 100 Mbit/s, and missed on fast lines and Wi-Fi. In the simulation a clean line sends 0.11 a second
to confirm keys, 0.10 for the reports in between, and 0.05 for joins. Wi-Fi adds 0.22 of reports in trouble and 0.22 of acknowledgements, which a lost packet draws
at once. A fast line reports whenever 20 MB await repair.

## What it cost the congestion controller

Acknowledging every 25 ms doubled the length of the congestion controller's rounds, and two of its tests failed: a line that recovered
tenfold was a third full after 1.5 s, and beside Cubic unicast got 18% of the line. The controller now starts up again when the bandwidth
keeps growing, and both pass. Its share beside Reno on a short queue fell from 60% to 38% in those tests.

## Set aside without being built

| Option | Why |
|---|---|
| One report in 10 s, with each key | It would save 0.1 to 0.2 packets a second. But all reports would come in one 2.5 s window, so a channel would hear of most shared losses too late to mend them, and an edge could notice an outage too late for promise 3 |
