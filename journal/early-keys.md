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
add as many of the edge's. It was not built. Reports now come every 5 s on average, where they came every 4.75.

## Measured

| Run | Left for want of a key | Also |
|---|---|---|
| A 232nd of `fleet-2m`: 8,621 consoles, and five of 24 edges killed, four of them together | 0 | Lockout took 23.9 s |
| The same with four of 8 edges killed | 0 | p99 1.170, against 1.166 above |
| `crowds keys`, ten seeds: two of five edges die, at each second of an epoch | 0 of 1,200 | p99 1.360 for their consoles, and 1.343 for the others |

The last is a download of under a minute, so a second counts for 0.02. The lab does not record a console's edge, so it can't make that comparison.
