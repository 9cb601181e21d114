# Hosts exchange facts, and one machine is a list of one host

A run on a hundred machines has no remote shell and no agent, yet some events depend on the whole run: a share of the
consoles now downloading, the sender, the leader.

| Option | Outcome |
|---|---|
| No exchange: a start time on the command line, and each host rounds its own share | Set aside on paper. A share is one console at least, so 0.002 of 2,000 is right but 0.0001 hits one on every host. Hosts would also disagree about the sender when two edges are close. |
| Every host tells host 0 which consoles are downloading, and is told whom to hit | Set aside: that is a command, and megabytes at 2 million consoles. |
| **Each host tells a count, hears all the counts, and works out its part** | Rounding the running total makes the parts add up exactly. |

Facts go by QUIC with the bundle's mutual TLS, which also shows when a host is lost. Host 0 hears its own facts by the same
tally as the others', so every run on one machine exercises the code that a hundred use. It takes a second at most for an
event to give up on a silent host.

Time 0 is a whole second of the day, not a delay from the message. A delay would be wrong by any retransmission, and the
fabric's counters are by seconds of the day, so they need no shifting.

The bundle has no addresses, since host names may resolve only on the hosts. It holds the authority's key instead, and
each host issues its edges' certificates. That suits a rehearsal, and would not suit a real fleet.

A host list can weight its hosts, but hosts don't measure themselves and agree on weights. A machine's speed [changed during runs](scale.md),
with the load on its own host, so a measurement at the start would not have helped.

Measured with hosts on loopback addresses of one machine, single runs:

| Run | Result |
|---|---|
| 3 hosts of edges and 10 of consoles; revocations, a killed leader, an isolated sender, a forger | Void at first ([why](packet-checker.md#several-hosts)), then exit 0 |
| 2 hosts of edges, and 2,000 consoles at 600 kbit/s on a host pinned to 2 cores | Exit 0. That host used 103 CPU seconds in 101 s, and wrote 123 kB |
