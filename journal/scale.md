# Going up to 500,000 consoles, and why not further

`fleet-2m.toml` has not been run. Its quarter did not come out clean, and the whole would have taken about 400 core-hours to show the
same faults. [Capacity](../docs/capacity.md) has the figures of the largest run.

## Earlier runs

| Run | What happened | What changed |
|---|---|---|
| 5,000 to 10,000 on one machine | Consoles' wake-ups, then a storm of handshakes; consoles starved the fabric | [Probes](dialing.md), and [lower priority](lab-consoles.md) for consoles |
| 210,000 on about 100 machines of 2 cores, three times | Silences of 10.7 to 13.8 s, all on machines with almost no idle time | A [head start](lab-consoles.md) for starting consoles, which was not enough |
| The same on 150 machines | Exit 0, with no silence over 6.5 s | |
| 400,000 on 94 machines, with the first release | Every promise held | |
| 1,010,000 on 193 machines, with the first release | The edges' hosts ran out of CPU, and none finished | [A budget for retries](retry-budget.md), [gathered unicast](fabric-across-hosts.md) and [admission](out-of-cpu.md) |

## The steps of `fleet-2m.toml`

Every machine had 8 cores. The crowds were scaled, and each row is one run. Builds differ from row to row.

| Consoles | On a machine | Edges | Busiest machine of consoles, cores | p99 | Packets a second | Unfinished | Promises |
|---|---|---|---|---|---|---|---|
| 6,000 | 6,000 | 24 on one machine | 3.0 | 1.287 | 0.88 | 0 | Held |
| 48,000 | 12,000 | The same | 6.1 | 1.293 | 0.87 | 3 | Held |
| 64,000, no edge killed | 16,000 | 1 | 6.9 | 1.285 | 0.84 | 6 | Held |
| 56,000 | 14,000 | 24 on one machine | All 8 | 1.268 | 0.92 | 24 | 28 keyless |
| 200,000 | 13,560 | 3 | All 8 | 1.413 | 0.92 | 5 | Void: one fabric node fell 7.5 s behind |
| 500,000 | 11,111 | 6 | All 8; the median 5.9 | 1.251 | 0.54 | 2 | 148 silent, 2,399 keyless |
| 11,000 | 11,000 | 24 on one machine | 6.3 | 1.208 | 0.51 | 0 | Held |

We expected the lab to be the obstacle, since 3,190 consoles had filled three cores. It no longer was: a console takes 0.3 ms a
second, and 16,000 fitted on a machine. The obstacle is that machines are not alike, nor steady. The same consoles took 0.07 s of CPU each
on one and 0.14 s on another, and a machine's host took up to 1.5 of its cores for a while. One machine in 15 ran out at 13,560 consoles,
and one or two in 45 at 11,111. A clean run of 2 million probably needs 9,000 or fewer on each, which is 2,000 cores with the edges.

## Slow, lossy lines

The p99 came entirely from the Wi-Fi crowd, which loses 1% in bursts of 3 packets. At 35 packets a second, rules that were made for
thousands misfire. The `homes` example showed the same in seconds (`bursts --lines 0.3,0.5 --mib 10`, 200 seeds).

| Cause, once removed | Median | p90 |
|---|---|---|
| At first | 1.230 | 1.328 |
| A test of leaves that allowed less delay than one packet takes, and a reserve for repair that flapped with each burst | 1.216 | 1.318 |
| A burst of the console's own repair, taken for congestion | 1.195 | 1.293 |
| Companions credited with parity that was on another channel | 1.175 | 1.228 |

The unfinished consoles had mostly measured their line 40% low, and never tried more. The connection's own packets had come between those
of a train. Counting them took the worst of 1,500 seeds from 1.96 to 1.53. What remains is a console that misses the start of a slow channel and
idles until it comes round. Buying those blocks by unicast at a lower price gave 1.41, for 0.4% more unicast on these lines and 2.6% more
beside a rival download. That was not kept.

## Keys after an edge is killed

Between 8 and 25% of a killed edge's consoles left their channels for want of the next key. They noticed 5.4 s before the switch, waited 2 s
for an answer, and then needed over 3 s to reach another edge through an uplink of 30 kbit/s. On a machine with no CPU to spare, some
also left late, which breaks promise 4's check.

The wait is now 0.7 s once a key is overdue. With 400 consoles and five kills, on two seeds, that took 22 and 12 such consoles to 3 and 7.
With 24 edges it went from 1.8% of all consoles to 0.4%, though other changes came between.
Leaving earlier would have satisfied the check too, and was set aside: it takes more consoles off their channels, not fewer.

## Real machines losing power

The drill in [Capacity](../docs/capacity.md#faults-on-real-machines) was the third, and the first with hundreds of downloads under way at
each fault. None of the three found a wrong byte, a lost title or a served revoked console. The last check named one edge at a time, but a
console learns of the others from its first, so the edges' own lists of titles were checked as well. Multicast was not part of any drill,
since the machines' network has none.
