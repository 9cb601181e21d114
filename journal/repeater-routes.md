# How a console chooses between multicast and repeaters

## The problem

An estimated 35 to 70% of homes get little or no multicast. With a [repeater](repeater.md) a console has up to five routes for the same packets: native multicast, its router, and three repeaters that its edge names.
Nobody tells it which work. Native multicast may be absent, or may trickle, as on Wi-Fi. A repeater may be missing, dead or full. Linux's own AMT relay ignores leaves for about 260 s, which is fatal to a console
that sets its rate by leaving: an earlier trial through it had not finished at a stretch of 2.7.

## Options

Only the chosen ones were built. The others lost on the reasoning given here, and have no numbers.

| Question | Option | Verdict |
|---|---|---|
| Where does the tunnel go? | Under the socket, so that joins pass through it unseen | No. Rate control would take a change of route for a change of its line, the portable C calls would lack it, and nothing could be tested on a virtual clock |
| | In the receiver, on the console's one unicast port | Chosen. Every interface gets it, and a program with its own loop gets the edge's repeaters with no change |
| How are routes compared? | Take layers by both at once | No. They share the line or the air, so each would measure the other |
| | Always prefer a router's repeater | No. A weak router copies more slowly than it forwards, and the tunnel costs 2.2% |
| | One at a time, by the median of three seconds of packets | Chosen. It needs none of rate control's beliefs, which are least sound on bad Wi-Fi |
| Who tries the provider's repeater? | Every console below the fastest line | No. At 370 arrivals a second, trials of 4 s at 200 Mbit/s are 300 Gbit/s |
| | Only those below the slowest line | No. Wi-Fi that sends multicast at 24 Mbit/s looks like a line of 25 |
| | Those that are poor, and once those under 54 Mbit/s, the highest such rate | Chosen |
| How is a relay that ignores leaves found? | When a layer that was left keeps coming | Too late alone, as the first leave comes when the line is already over full. It is kept as a second check |
| | Join and leave the lowest layer first | Chosen. It costs about 0.1 s, and a bad relay then wastes 0.5 Mbit/s |
| Where is the home's router? | The default gateway | No. It is wrong under a VPN, and every fleet on loopback would write to the machine's real router |
| | The next hop toward the edge that has answered | Chosen. An edge on the same machine or subnet has none |

## Details that mattered

- **A crowd.** When a sender fails, every console's native route falls silent. A console whose native route has ever delivered therefore waits 1.2 s, which outlasts a failover, before it writes to any repeater.
- **Lost leaves are not ignored leaves.** A repeater is shunned only if packets still come 2 s after it has answered a request, which was itself sent 2 s after the leave.
- **A wrong first plan.** A trial was to start once the old route's packets had stopped. But the kernel hides a group's packets as soon as it is left, while they still load the line. So a trial waits out the leave delay, unless leaves are known to be fast. That is up to 2.1 s of the cost of `trickle` below.
- **The map.** A repeater has no name, key or rate, so it is an address in its link's table. The largest map was within about 10 kB of its 4 MiB, and 4,096 repeaters took it to 4,302,582 bytes. Each now counts as two prefixes.

## Measured

These are stretches from `scripts/repeater-homes`, whose first lines name the routes. The build was the tests' own, and not a release. Four such scripts shared three cores, on a machine that was
running the whole test suite, so the spread is wide. Titles took the line 40 s, but only 12 s at 940 Mbit/s, for want of memory.

| Route | 50 Mbit/s, first run | 50 Mbit/s | 250 Mbit/s | 940 Mbit/s |
|---|---|---|---|---|
| `native` | 1.116 | 1.106, 1.114, 1.127 | 1.112, 1.117, 1.145 | 1.212, 1.212, 1.216 |
| `router` | 1.130 | 1.123, 1.129, 1.177 | 1.132, 1.148, 1.153 | 1.276, 1.287, 1.298 |
| `provider` | 1.160 | 1.184, 1.206, 1.218 | 1.183, 1.192, 1.201 | |
| `failover` | 1.190 | 1.182, 1.186, 1.211 | | |
| `last` | 1.152 | 1.148, 1.156, 1.166 | | |
| `trickle` | 1.234 | 1.249, 1.251, 1.294 | | |
| Our console, and GrumpyOldTroll/amt's relay with `-q 2000` in the map | 1.203 | 1.169, 1.176, 1.230 | | |
| Its gateway, and our repeater | 1.160 | 1.174, 1.183, 1.223 | | |

The target was 1.15. The router's repeater is at about that up to 250 Mbit/s. The provider's misses it, and by more than the tunnel's 2.2% and the first 0.6 s explain. The cause was not traced.
Its first run took 1.9 MB by unicast, against 0.3 MB through the router, so one guess is that rate control reaches its state Silent, at 0.8 s, just before the change of route, and then climbs beside unicast.

In the first runs, a repeater's death cost 1.2 s with another to turn to, and 0.9 s with none. In the later ones the cost is within the spread: the slowest run with a death was 1.7 s behind the fastest without.

## A crowd in the lab

The lab runs the repeater's own protocol code on the fabric. One in the map is a process. One on a home's router is inside its console's process, and copies each packet at once, where a real one may hold it for 4 ms.
The fabric's frames had to gain each packet's group, which no console had needed.

`most-without-multicast` was run once with 80 of its 200 homes, on three cores. The median stretch was 1.088, the worst 1.181, and edges sent 0.02%.

| Homes | Median | Worst |
|---|---|---|
| Multicast | 1.086 | 1.104 |
| A repeater on the router | 1.096 | 1.121 |
| Repeaters at the node, which fail | 1.131 | 1.181 |
| Relays, which fail | 1.073 | 1.088 |

Each home behind its router's repeater took 3 to 17% of the title from a relay, where native homes took next to none. The cause was not traced.

### A second look

The provider's repeater was late for two reasons. A console assumed that packets might be waiting unread for 250 ms, even before its first, and it gave a native join 0.6 s. It now assumes 40 ms, and gives the join 0.4 s.
These runs had a release build, and shared three cores with a compiler and up to three other downloads. No run took over 0.3% by unicast.

| Route | 50 Mbit/s | 250 Mbit/s |
|---|---|---|
| `router` | 1.120, 1.122, 1.150 | 1.125, 1.126, 1.131 |
| `provider` | 1.146, 1.157, 1.166, 1.175, 1.205 | 1.188, 1.193, 1.212 |
| `failover` | 1.168, 1.169, 1.185, 1.202, 1.237 | |
| `their-relay` | 1.153, 1.159, 1.162, 1.169, 1.178 | |
| `their-gateway` | 1.168, 1.175, 1.228 | |

At 940 Mbit/s, with a title of 12 s, one run each gave 1.206 natively, 1.218 through the router and 1.257 through the provider. So most of that miss is not the repeater's.

A death cost 0.4 to 1.4 s over the run before it. The provider's repeater still misses 1.15 for a title of 40 s. Its tunnel crosses the line, so headers alone give about 1.095. One run at 250 Mbit/s changed its route a second time, which was not traced.

The other relay reads raw packets, so its interface must not get them joined by offload. Its gateway takes about 1 s over its first join, and two runs in which it started before the repeater came wholly by unicast. The script now prints that share.

## Not done

- In one lab run, homes of 6 to 25 Mbit/s behind their routers' repeaters took 3 to 17% of 200 MB by unicast. That was not traced.
- The simulation has no repeaters, and nothing has been measured on real Wi-Fi.
- An edge counts a repeater's copies on the links below it, but gives consoles no share of those links to keep within, as it does for relays.
- A console below a link with `multicast = false` still gives the native route 0.4 s. Its edge could tell it not to.
- The C library has not been run through a repeater. It has the same driver as `get` and the gateway, which have.
- Linux's relay was not run. The tests stand in for it with a filter that drops leaves.

## The targets

These are release builds of d96cf8a1 and titles of 40 s, on four cores of a machine that was never idle. The older build, 3335721f, lacks the last changes to rate control.

| Target | Measured | The older build | Verdict |
|---|---|---|---|
| 1.15 through the router at 50 Mbit/s | 1.117 with three downloads at once, and 1.136 to 1.240 with seven | 1.118 to 1.151 | Held with cores to spare, in one run |
| The same through the provider | 1.138, and 1.171 to 1.249 | 1.147 to 1.185 | The same |
| At 250: router, provider | 1.161, 1.183 | 1.138 to 1.143, 1.174 to 1.180 | Missed by 0.01 and 0.03 |
| At 940 | 1.169, 1.199 | | Missed by 0.02 and 0.05 |
| 1.14 to 1.17 through the other relay | 1.173 to 1.203 | 1.158 to 1.216 | Missed by up to 0.03, with seven downloads at once |
| Its gateway works with our repeater | 1.172, 1.181, 1.353, 1.481 | 1.159, 1.179, 1.302 | Held. The slow runs were not traced |
| A death costs 3 s | At most 1.5 s over the run beside it | At most 2 s | Held |
| 8, 20 and 25 Gbit/s a core | | 6.2 to 7.3, 11.6 to 17.5, 18.1 to 20.6 | Not judged, as other work shared the core |
| Under 2 MB | | 845 kB | Held |

No law forbids those stretches. Headers take 1.095 through the provider, which leaves 2.2 s. The wait for native multicast takes 0.46 s of that, and the last decode about 0.35 s.

The manual's options and map were tried with the router's build, as a user with no privilege, for a routed home. Three of four consoles that began in the same instant as `network set` took about 5 s to reach the repeater.
All four that began a second later took no unicast. The package and its unit were not part of that trial.
