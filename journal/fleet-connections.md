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

## Timings of the fleet in 0.2

`cargo run --release -p tidecast-fleet --example fleet_bench -- EDGES 3` starts real processes on loopback. These are medians
of three rounds, with the worst in brackets. All the edges shared 4 cores of an AMD EPYC virtual machine whose other cores were busy.

| | 5 edges | 24 edges |
|---|---|---|
| Form a new fleet, s | 0.57 (0.63) | 1.24 (1.33) |
| Restart the whole fleet, s | 1.36 (1.41) | 1.72 (1.73) |
| New leader after a kill, s | 0.96 (0.97) | 0.88 (0.92) |
| New leader after a pause, s | 1.03 (1.08) | 0.94 (0.96) |
| Datagrams flow again after a restart, s | 0.14 (0.21) | 0.30 (0.31) |
| Datagrams flow again after a pause, s | 0.12 (0.19) | 0.41 (0.59) |
| Caught up after a restart, s | 0.56 (0.62) | 0.66 (0.67) |
| Spread of fleet time, ms | 0.2 (0.3) | 3.2 (6.0) |
| Cores for all edges, idle | 0.04 (0.04) | 0.46 (0.54) |
| The same, each sending 10 datagrams a second to all | 0.08 (0.08) | 0.96 (1.00) |
| One bulk stream between edges, GB/s | 1.3 (1.1) | 1.0 (0.7) |
| Delay of a datagram beside that stream, ms | 0.4 (6) | 0.6 (19) |
| Delay of a datagram beside an upload, ms | 0.5 (23) | 1.5 (229) |
| Needless elections | 0 | 0 |

`scripts/revoke-speed` times a list of 1,000,000 identities on three edges. In two runs on four cores of an overloaded machine, revoking it took 20 and 30 s, listing it 2 and 3 s,
and undoing it 20 and 29 s. An edge's peak memory was 329 MB.
