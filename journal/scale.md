# Going up to two million consoles

[Capacity](../docs/capacity.md) has today's figures. What comes before [the runs on coded channels](#the-whole-on-coded-channels) is of 0.1 and 0.2.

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
| 22,000 | 11,000 | The same | 6.0 | 1.196 | 0.383 | 0 | Held: exit 0 |
| 30,000, nearly all on Wi-Fi | 10,000 | The same | 7.6 | 1.267 | 0.44 | 0 | Held |
| 440,000 | 9,200 | 24 on 6 machines | All 8 | | 0.47 | 5,469 when stopped at 495 s | Void: fabric nodes fell up to 51 s behind |
| 250,000 (e88ad5b) | 8,100 | 24 on 5 machines | 6.3 | 1.203 | 0.394 | 0 | Held: exit 0 |
| 400,000 (9c58f17) | 8,700 | 24 on 6 machines | All 8 | 1.219 | 0.4003 | 0 | Void: one fabric node fell 6.2 s behind. 2 silent, 139 keyless |

The run of 500,000 is the only one in which an edge had its full share of real consoles. With 100,000 members an edge took 2.4 to 2.8 cores
and 2.6 GB, and 4.1 cores in the second that it took over a killed edge's consoles.

We expected the lab to be the obstacle, since 3,190 consoles had filled three cores. It no longer was: a console takes 0.3 ms a
second, and 16,000 fitted on a machine. The obstacle is that machines are not alike, nor steady. The same consoles took 0.07 s of CPU each
on one and 0.14 s on another, and a machine's host took up to 1.5 of its cores for a while. One machine in 15 ran out at 13,560 consoles,
and one or two in 45 at 11,111.

We then expected 9,000 on a machine to be safe, and it was not. In the last three large runs, about one machine in 15 lost 3 cores or more to its hypervisor
for a while, and three of 125 machines of consoles were starved enough to fall over 5 s behind. One such machine voids a run. It also delays multicast to the machines that it relays to, whose consoles
then fetch by unicast. We tried to pick good machines in two ways. Six seconds of full load just after a run showed nothing on the two that
had spoiled it. Keeping the machines that had been quiet in one run did not help either, as one of the quietest lost over 4 cores in the next. At that rate a
run on 250 such machines would almost never be valid, so the whole scenario needs machines whose cores are their own.

## One shard was too few

In the run of 440,000, 2.2% of the consoles on healthy machines left their channels for want of a key, against 0.01% in small runs. The lab gave four
edges on 8 cores one shard each, and a shard with 18,000 members peaked at 0.94 of a core. A host without consoles now gives its edges all its cores.
The share was then 0.2% at 250,000 and 1.4% at 400,000, so that was not the whole cause. Both runs had a starved machine of edges, and the
records don't say which edge a console was on, so we can't tell how much is that machine's doing.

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

The slowest of the 500,000 were of another kind, with 200 changes of channel where 23 is usual. In 3,000 simulated downloads on lines of 300 to 330 kbit/s, we
traced 17 of the worst, and every one had begun with a guess at its line. Either three requests for a train had been lost in one burst, or a train had lost its tail and was taken
to show that the line had no bucket. The search now goes on in both cases (c5b8653), which took those 17 from between 1.33 and 1.47 to between 1.14 and 1.20. No console has
been left unfinished since, except in the run that was stopped.

## Keys after an edge is killed

Between 8 and 25% of a killed edge's consoles left their channels for want of the next key. They noticed 5.4 s before the switch, waited 2 s
for an answer, and then needed over 3 s to reach another edge through an uplink of 30 kbit/s. On a machine with no CPU to spare, some
also left late, which breaks promise 4's check.

The wait is now 0.7 s once a key is overdue. With 400 consoles and five kills, on two seeds, that took 22 and 12 such consoles to 3 and 7.
With 24 edges it went from 1.8% of all consoles to 0.4%, though other changes came between. The rest were mostly jamming their own uplinks
with repeated handshakes. A console now sends one large packet at a time (96dafbd), and 2 of 22,000 left their channels.
Leaving earlier always would have satisfied the check too, and was set aside: it takes more consoles off their channels, not fewer. Only a console
that has lately been woken late does so (288cc7f).

## Real machines losing power

The drill [below](#faults-on-real-machines) was the third, and the first with hundreds of downloads under way at
each fault. None of the three found a wrong byte, a lost title or a served revoked console. The last check named one edge at a time, but a
console learns of the others from its first, so the edges' own lists of titles were checked as well. Multicast was not part of any drill,
since the machines' network has none. The drill used wire version 2, but came before tokens that expire and the hold on a restored fleet.

## The whole on coded channels

| Run | Build | Machines | Busiest 10 s of a machine of consoles | p99 | Packets a second | Exit |
|---|---|---|---|---|---|---|
| 8,621 | cb3f9c1 | 2 | About 77% | 1.197 | 0.393 | 0 |
| 2,000, on seven cores beside a build | f16eeb9, before its rebase | 1 | Over 90% | 1.206 | 0.392 | 1: a silence of 10.2 s |
| 8,621 | 3ad5d88, before its rebase | 2 | 66% | 1.197 | 0.322 | 0 |
| 250,000 | 3ad5d88 | 32 | 49 to 79% | 1.202 | 0.322 | 0 |
| 2,000,000 | 3ad5d88 | 240 | The median 71%, and two over 90% | 1.346 | 0.329 | 2 |

The bound of 0.4 packets was too near, as large runs had added 0.01 before. [Keys that come before a report](early-keys.md#a-key-before-the-report) made room. The eighth's loads then allowed 9,260 consoles on a machine,
where 8,620 were planned. The eighth cost 42 core-hours, and the whole 424, of which a fifth was starting the machines.

**The whole was void, and promises broke on three machines that had CPU to spare.** Host 42 lost up to 42% of its CPU to its hypervisor, from just as the first edge was killed, and its fabric fell 26 s behind.
Hosts 43 to 45 fell 18 to 19 s behind, each with 3.6 million late packets, and are the rest of its branch of the relay tree. On them, 7,801 consoles were silent for over 10 s, 12 had no key at a switch, and
a revoked one opened a late packet after 41 s. On the other 212 machines of consoles every promise held.

A host called itself slow or not, and a branch with no quick host went through its first. We infer that all four were slow then, since 43 and 44 also rose to 85% busy. Nothing recorded their flags.
A host now says how slow it is, and the least slow forwards (191362a). There was no budget for a second whole run.

The eighth was run again on 51a84b4, with that change and a newer rate controller, and with other programs taking one machine's cores for 50 s from the first kill. It exited 1, for a silence of 21 s and 68 missing keys.
On the 26 machines that had CPU to spare, all 240,633 consoles that were not revoked completed with every promise kept, and p99 was 1.176. The starved machine's fabric fell only 2.3 s behind, so that is a weak test of the change.

All 805 consoles on the other machines that left their channels for want of a key had lost their edge. In the eighth, 17% of a killed edge's consoles were refused on their way to another, and that includes all who left. We take it
that their handshakes outlast the one second of strain that a shard rides out, and have not traced it.

The drill on real machines was repeated on f16eeb9 before its rebase, with expiring tokens and a relay. A download whose token of 8 s ran out had at most 53% of the title, which is about 27 s of its line.

## The figures that 0.4 gave for its largest run

`scenarios/fleet-2m.toml` has two million consoles, on lines of 300 to 500 kbit/s, and kills five of its 24 edges. `scenarios/extra/fleet-250k.toml` is an eighth of it.
Each was run once in [the lab](../docs/internals/lab.md), on virtual machines of 8 cores.

| | The eighth | The whole | The whole, but for four machines |
|---|---|---|---|
| Machines | 32 | 240 | 236 |
| Verdict | Exit 0 | **Void** | |
| Consoles that neither completed nor were revoked | 0 | 0 | 0 |
| Stretch: median, p99 | 1.14, 1.20 | 1.14, 1.35 | 1.14, 1.20 |
| p99 of a killed edge's consoles, above the others' | 0.005 | 0.003 | 0.005 |
| Left their channels for want of a key | 0.06% | 0.46% | 0.04% |
| On a channel with no key at a switch | 0 | **1,190** | 0 |
| Longest silence, and lockout | 6.6 s, 22 s | **33 s, 41 s** | 7.4 s, 26 s |

One machine lost 42% of its CPU to its hypervisor, and the lab relayed multicast through it to three healthy ones. The last column leaves those four out, by where the fabric ran late.
No byte was wrong and no nonce reused. An edge had at most 97,224 connections, 3.1 cores and 2.4 GB. Consoles sent 0.33 packets a second, and those with multicast got 0.2% by unicast.

## Faults on real machines

Five edges and a relay ran on six machines, with kernel sockets and no multicast. For 330 s, 300 consoles ran `tidecast get` on a title that takes about 50 s, while [the audit's](../audit/README.md) operators
published, revoked and withdrew. Two edges lost power, then the relay, then all five edges. Two edges were cut off, then two could hear but not be heard, then the relay was cut off from the edges.
Last, one edge was replaced with an empty machine. The audit's checks found no breach.

| Command | Count | Result | Slowest |
|---|---|---|---|
| `get`, with a lasting token | 563 | All had the published bytes | 95 s |
| `get`, with tokens of 20 s that were renewed | 829 | The same | 94 s |
| `get`, with a token of 8 s that was not | 344 | All ended as expired, and left no copy | 77 s |
| `publish` | 150 | 99 were confirmed, and are on every edge. 48 lost a race for a name, and 3 reached no edge | 19 s |
| `revoke` | 34 | All were confirmed, and every edge refused those consoles | 23 s |

## A quarter of a million processes, on key slots and the archive

The [true morning](true-morning.md) had only 20 consoles that open every packet. One machine of 32 cores holds about 35,000 of them, even on slow lines.
**Do 250,000 whole consoles still keep every promise through five edges' deaths, now that keys, passes and the fleet's history have changed?** That takes the same 32 machines as before.

**The run was void, so the question is still open.** It was 92ef66ec, for 55 core-hours. Of 27 hosts of consoles, 24 had time stolen and four ran out of CPU. One fell 10.3 s behind.

| | All hosts | The three that lost no time |
|---|---|---|
| Complete, of those not revoked | All 249,888 | All 27,764 |
| Stretch: median, p99 | 1.123, **1.325** | 1.122, 1.168 |
| Longest silence, and lockout | **40.2 s**, 22.4 s | 6.8 s, 20.3 s |
| No key at a switch | **4,012** | 0 |

No byte was wrong and no nonce reused. A channel's longest gap was 4.4 s, where 1 is allowed, and that was not traced. Consoles sent 0.23 packets a second, and 0.8% lost their channel. No edge took over half a core.

## What stand-ins cost an edge

These runs of `edge_load members` had `--unicast 0.0002 --early-reports 0`, on a quiet AMD EPYC virtual machine of 32 cores.

| | 100,000 that arrive at once, on three cores | 500,000 for ten minutes, on six cores |
|---|---|---|
| Runs | 3 | 1 |
| A member's CPU | 6.0 to 6.8 µs a second | 5.6 µs, or 2.8 cores in all |
| The busiest second, over the mean | 1.29 to 1.34 | 1.42 |
| Memory | 2.0 to 2.1 GB | 10.1 GB |

## The same on twice the hosts

The next run had 54 hosts of consoles and 5 of edges, with 24e44b1e's consoles and edges, and cost 74 core-hours. **It was void too.** A host with no time stolen was about 55% idle, but 52 of the 54 lost over a tenth at some time.

| | Result | Goal |
|---|---|---|
| Complete, of those not revoked | All 249,888 | All |
| Stretch: median, p99 | 1.129, 1.176 | 1.25 |
| Wrong bytes, reused nonces, packets opened after a lockout | 0 | 0 |
| Longest lockout, and a channel's longest gap | 23.8 s, 0.58 s | 30, 1 |
| Silences over 10 s | **2**, of up to 15.3 s | 0 |
| Switches with no key | **52** | 0 |

Both silences and 49 of those switches came within 17 s of the sender's death, on two hosts that were losing 42 and 48% of their time. The other three were on a third host. No console on the other 51 hosts was silent for over 8 s or lacked a key.
A console leaves only 0.4 s before its key ends, which such a host can't be relied on for. We did not run it again, since other runs had machines that lost 60%.
