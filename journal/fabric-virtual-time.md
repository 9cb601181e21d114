# The fabric's queues run in virtual time

## The problem

The headline run has 2,000 lines taking 4 million packets a second, on a machine that the consoles
also need. Lines are filled to within a few percent and have 50 ms queues. The fabric's threads were
measured running from 30 ms to over a second late on a busy machine. Queues on the real clock would turn each such
stall into a burst of loss, which the consoles would take for a slower line.

## What was built

A queue is a "busy until" time. A packet carries the time at which its edge flushed it, and each link
and line computes when it leaves. Workers merge packets in time order and push each to the lines that
carry its flow, so no line merges anything. Lines hold references to shared buffers, and the only copy
for a console is the kernel's. In a profile at 45 Gbit/s, all of this was about 12% of the CPU used.

## Stamps are not enough

The fabric reads several sockets, and after a stall one edge's packets can turn up behind later ones
from another. The test: two edges each fill 45% of a line, and one's packets are read 300 ms late.

| Handling of a late packet | Dropped, of 135 late |
|---|---|
| Treat it as arriving now | 85 |
| Let the queue that sees it out of order grow by its lateness | 85 |
| **Also pass that lateness down the tree with the packet** | 0 |

The second fails because the fast backbone puts the burst back in order. The line below then sees an
ordinary burst, with nothing to excuse it. The extra room wears off at 1/64 of elapsed time, or at once
when the queue empties, so an overloaded line gets its real size back.

Not built: holding every packet until all senders have passed its time. A paused edge would stop the
whole network. And a burst that an edge really sends, after a stall of its own, still overflows. It would
on a real network too.

## How long to hold multicast

Waking a console costs more than its packets do: the unlock that ends a wake-up was 21% of samples, the copy into
the socket 10% and the copy out 5%. `examples/load.rs`, 2,000 consoles and 45 Gbit/s, two alternating
runs each, on a 32-core VM with a load average near 200:

| Hold | Wakes a second | Workers' cores | Consoles' cores |
|---|---|---|---|
| 5 ms | 154, 93 | 7.0, 4.6 | 6.9, 5.3 |
| **20 ms** | 49, 49 | 5.0, 4.4 | 3.8, 3.1 |
| 40 ms | 31, 28 | 3.8, 3.9 | 2.7, 2.4 |

40 ms saves under two cores, but a console would learn of everything 20 ms later than with real
sockets, as long again as a join takes. The variants differ only in the constants of `node/mailbox.rs`.
Slow lines hold up to 160 ms, which puts 2,000 consoles at 600 kbit/s on 0.6 of a core, fabric included.

## A stall that did not end

At 12 Gbit/s the switch thread took 0.6 of a core on its first run, and seemed safe. On a busier machine
it dropped 0.8 to 1.8 million packets in four short runs of seven, mostly on a whole core. Copying was only
32% of it, and much of the rest was page faults. Once behind, it read batches of many megabytes, too
large for the pool, so each was fresh memory and it got slower just when it had to be faster.

With a round limited to 400 kB a socket it stays at 0.45 to 0.55 of a core. Four runs of five dropped
nothing, and one dropped 2,848 packets. In one of those four, and in the fifth, about 30,000 packets
overflowed modelled lines. The likely cause is the benchmark's senders bursting after stalls of their own;
that was not confirmed.

## What the fabric carries

    cargo run --release -p tidecast-fabric --example load -- --consoles 2000 --channels 150 --joins 6 --mbit 3.75 --edges 24

Edges and consoles are threads that only send and count. The machine was a busy 32-core AMD EPYC VM, and ranges cover two to five runs.

| Consoles | Groups x Mbit/s | Delivered, Gbit/s | Fabric's cores | Unplanned drops | Worst lag |
|---|---|---|---|---|---|
| 2,000 | 150 x 3.75 | 44.9 | 4.4 to 5.2 | 0 | 325 ms |
| 24 | 96 x 121 | 21.0 to 23.2 | 2.0 to 3.0 | 0 to 0.03% | 216 ms |
| 9,000 | 12 x 1 | 27.0 | 3.4 to 3.6 | 0 | 48 ms |
| 2,000, on 2 cores | 1 x 0.58 | 1.16 | 0.20 to 0.26 | 0 | 55 ms |

One thread reads all that a host's edges send. It takes half a core at 12 Gbit/s, and is the first limit. Feedback from 80 hosts takes
0.3 of a core at 100,000 packets a second each way (`--example feedback -- --hosts 80 --packets-per-second 100000`).
