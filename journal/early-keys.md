# Keys that outlast the loss of an edge

## The problem

In 0.2 a key was committed 9 s before its epoch. A console whose edge died at the wrong moment noticed 5.4 s before the switch, and needed over 5 s to be served by
another. In the run of two million, with five edges killed, over 4% left their channels for want of a key. Meanwhile lockout took 19 s of the 30 allowed.

## The options

| Option | Lockout | Verdict |
|---|---|---|
| Find another edge faster | 19 s | [Tried](scale.md#keys-after-an-edge-is-killed) in 0.2. What is left is a slow uplink's handshake |
| A second connection to a standby edge | 19 s | Not built. It doubles what every edge holds |
| Commit keys 20 s early | 30 s | No slack |
| **Commit them 15 s early** (c69e2d1) | 25 s | A console that gets no key by 8 s before the switch still has those 8 s |

A key now rides on the answer to a report, which comes every 5 s, so it costs one packet, its acknowledgement. Sending keys unasked as well is
[what keeps](retry-rules.md) a crowd on its channels when the edge can't hear it.

We also weighed sending each key just before a report is due, so that the report acknowledges it. That would cut a member's packets from 0.31 a second to 0.22, but
add as many of the edge's. It was not built at first. Reports now come every 5 s on average, where they came every 4.75.

## Measured

| Run | Left for want of a key | Also |
|---|---|---|
| A 232nd of `fleet-2m`: 8,621 consoles, and five of 24 edges killed, four of them together | 0 | Lockout took 23.9 s |
| The same with four of 8 edges killed | 0 | p99 1.170, against 1.166 above |
| `crowds keys`, ten seeds: two of five edges die, at each second of an epoch | 0 of 1,200 | p99 1.360 for their consoles, and 1.343 for the others |

The last is a download of under a minute, so a second counts for 0.02. The lab did not record a console's edge, so it could not make that comparison.

The lab records that now. A killed edge's consoles had a p99 that was 0.011 above the others' in a run of 8,621, and 0.005 in [one of 250,000](scale.md#the-whole-on-coded-channels).

## A key before the report

This was built after all (3ad5d88), since `fleet-2m` was within 2% of its bound on consoles' packets. The edge sends a new key in the second before a report is due, and the console then reports at once.
A key that misses that still comes with the answer, so none is later than before. In one machine's share of that scenario, a console's packets fell from 0.393 a second to 0.322, with the same stretch.
It moves a packet from the console to the edge, and costs the edge [2 to 7% more CPU](edge-cpu.md#a-member-with-a-consoles-own-retries).

Holding the key's acknowledgement until the next report would save both. It was set aside on paper, as QUIC would take the 5 s for a round trip.
