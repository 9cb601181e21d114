# A budget for retries

## The problem

In 400fe04 a console that heard nothing sent up to 20 complaints and 10 probes a second, and hung up on its edge after
7.6 s. That keeps promise 3 on a bad line. When a million consoles did it at once, the fleet never recovered.

The two needs conflict. Getting through a burst of 40 lost packets takes a hundred tries, and a crowd behind a
congested edge can afford about one packet in 2 s each. A console can't tell the two apart from silence alone.

## The model

The evidence comes from elsewhere: the loss that its channels show, and the edge, which knows whether one console is
silent or most. [The manual](../docs/retries.md) has the rules. The budget sits below QUIC, because QUIC's own
retransmissions are most of the load: up to 14 packets for one lost report, by arithmetic.

The dialer had always shaken hands with the first edge to answer a probe, so a near edge that dropped large packets
won every time. It now takes the edge dialled longest ago.

## What went wrong on the way

| Step | Result |
|---|---|
| A reserve of 150 packets, refilled only by time (16115ef) | `wifi-bursts-break-promise-3`: 36.6 s of silence, against 11.5 s before |
| Answers refill it, and a burst is remembered for 4,096 packets | The simulation still broke promise 3 on 12 and 16 seeds of 20. The edge heard the complaints, and its refusals sat behind a full congestion window |
| The unicast controller sends beyond its window during a silence | 0 seeds of 20. The scenario passes, with at most 8.4 s between blocks |
| `choked-edges`, first run | 11,587 packets a second upstream at the peak, against a bound of 6,000 |
| Guess: retransmissions go in pairs and were counted once, and the first waits are too short | 11,669, so the guess was wrong. One console was silent for 10.3 s in this run, in which the fabric fell 1.5 s behind |
| Guess: the edge's QUIC repeats each key, and each repeat earns an answer. Only calls and data earn one now | 11,644. Wrong again |
| Guess: the edge's calls draw the answers. Calls stopped once more than 6 consoles were waiting for them | 11,005. Not kept |

The peak comes 2 s into the throttle, before any edge has said `Congested`, and the rate then settles at 5,200 to 6,300.
Two suspects are left: clean lines that count as lossy and spend their reserve, and acknowledgements that go while no
message is outstanding, which the budget does not count. Counting a console's packets by cause should come before another guess.
The two whole runs had a p99 stretch of 1.36, with 4 consoles unfinished, and of 1.63.

`outage-recovery` fails in every run, with no console complete, and it collapses a minute before its cut. Each newcomer draws
about 30 kB of unicast, which at 50 a second fills the 14 Mbit/s backbone. Every line then looks lossy, so every console has a
reserve, and consoles shake hands again and again. Keeping a useless edge for longer each time did not cure it.

On a host with too little CPU, consoles that had never had a block sent about 10 packets a second for 50 s. Handshakes'
retransmissions are outside the budget, and each acknowledgement refills the reserve. So load still rises when the fleet is slow.

## Not built

| Option | Why not yet |
|---|---|
| The edge names each console's report interval | The links' estimates and the test for silence both assume a report every 2 s. Above 64 Mbit/s the rule of one report for 16 MB decides the rate anyway, and must change with it |
| Resumed TLS sessions | A console seldom returns to the same edge, so it needs ticket keys that the fleet shares. Keeping connections for 80 s removes the commonest handshake |
