# Unicast on a path that reorders

**The problem.** On two bonded paths of unequal length, a download by QUIC sank to a twentieth of its line. quinn takes a packet for lost once three later ones are acknowledged, and never takes that back. The controller counts only acknowledged bytes, so above a fifth of false losses no probe can hold its estimate up. quinn also drops a packet that 128 others have overtaken, which is 1.5 ms at a gigabit.

## Options

| Design | Why not, or why |
|---|---|
| Wider thresholds in quinn's settings | They are fixed for a connection's life, so every home would learn of true losses later. They don't reach the 128 packets. Not built |
| Move to the HTTPS tunnel | It needs a second route to lose a trial first. Not built |
| The console puts packets in order before quinn sees them | It mends both faults, and does nothing until a packet has come late. Built |

The console reads each packet's number with the header key, which a thin wrapper of its TLS session shares. The number is not yet authenticated, so it can only delay a packet, by 50 ms at most.

## Measured

These are shares of the line on a virtual clock, from 1 to 7 s after the handshake, with one run a cell. The line has 100 Mbit/s and a round trip of 4 ms, which was the worst of five lines for holding.

| Late packets | Before | Holding | And the edge widens its window | And leaves the hold out of its queue |
|---|---|---|---|---|
| None | 0.95 | 0.95 | 0.95 | 0.95 |
| 1%, by 30 ms | 0.93 | **0.45** | 0.82 | 0.95 |
| 10%, by 10 ms | 0.79 | **0.54** | 0.93 | 0.96 |
| 20%, by 10 ms | 0.08 | 0.63 | 0.94 | 0.96 |
| 50%, by 5 ms | 0.15 | 0.91 | 0.96 | 0.96 |

We had expected holding to be enough, and it made mild reordering worse. The edge's window is twice the least round trip, and a hold of 30 ms does not fit in that. An earlier [trial](unicast-congestion-control.md) had shown that guessing such a delay from acknowledgements floods shaped lines. So the console states it, twice a second while data flows. An edge of 0.6 skips that message, and gives the third column.

At 500 Mbit/s with half of the packets late, the share went from 0.01 to 0.96.

## What is left

The first late packets end the controller's start-up early. At 500 Mbit/s with a tenth late, five seeds took 0.4 to 3.2 s to fill the line. The test of shares therefore begins at 4 s.
