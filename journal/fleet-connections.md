# Connections between edges

Figures are from `examples/fleet_bench.rs` in `tidecast-fleet`, on a busy 32-core virtual machine. Variants ran side by side.

## Bulk streams and the log share a port, but not a thread

The log and broadcasts have one thread. quinn drives a connection on the runtime that accepts it, and the ALPN is
known only after that, so a dialler marks the kind in its first connection ID. The other way was to accept
everything on the log's thread, a one-line change that is not in the history. With 5 edges, medians:

| Broadcast delay, ms | Bulk on its own runtime | Bulk on the log's thread |
|---|---|---|
| Beside a fetch, quiet machine | 0.36 | 0.60 |
| Beside a fetch, loaded machine, two series | 2.2, 0.54 | 7.0, 2.7 |
| Beside an upload, loaded machine, two series | 1.9, 1.1 | 4.3, 1.9 |
| Worst beside an upload, quiet machine | 22 | 4 |
| One fetch on a quiet machine, GB/s | 1.2 | 1.5 |

One stream is faster on one thread, and an upload's worst delay is lower. The split is kept because it wins under load
and lets an edge serve many peers on many cores. An upload still passes through the log's thread to be
copied off the socket, and on a loaded machine that has held broadcasts up for the full 300 ms after which they are
dropped. A second port would end that, at the price of another address in every config.

Bulk packets stop at 6,400 bytes because quinn sends ten in a batch, and a batch must fit in 64 KiB.

## Finding a peer again

QUIC's retries back off, so a link that is silent for 0.6 s races a new connection against the old one.

- Liveness first counted ACK frames. An edge whose packets were all lost still counted its peers as up, since
  they repeat old acknowledgements. It now watches the round-trip estimate, which only a new one moves.
- Dialling first started a 2 s handshake every 200 ms, so a paused edge woke to ten live ones from each peer. There are
  now two, one patient and one quick. With 24 edges, broadcasts resume 0.24 s after a pause, from 0.36 s.

## Idle cost is wake-ups

24 edges have 552 connections. A profile put 47% of the time in the kernel, mostly in switching tasks, and no
function in the program over 2%. Cores for all 24 edges, median of three:

| | Idle | Each broadcasting 10 times a second |
|---|---|---|
| A timer for each link (7d8f705) | 1.05 | 1.63 |
| One tick for all links (ce8cc84) | 0.76 | 1.63 |
| Acknowledging at once, with no timer (af5852a, kept) | 0.91 | 1.33 |

The last is no better idle, but real edges always broadcast. On 4 busy cores, where wake-ups merge, the same work takes 0.27 and 0.68.
Acknowledging rarely should save more, but quinn caps the delay that it asks for at 25 ms or one round trip.
