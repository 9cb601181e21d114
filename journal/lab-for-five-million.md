# A lab for five million, on 100,000 access links

**The problem.** In [the first run of five million](where-the-time-goes.md#the-whole), the lab's switch and the machines' tunnels took more of an edge's host than the edge's shards did. A late host lost frames, which made whole consoles slower than their twins. The fabric held 2,048 links across hosts, and summary consoles skipped work.

## What loaded an edge's host

These were found by reading. Small packets are dear between virtual machines and large ones cheap, so the aim is few frames.

| Cause | What it came to on 65 hosts, by arithmetic | Change |
|---|---|---|
| Unicast was gathered for a time that grew with the hosts of *whole* consoles, of which there was one | A frame each millisecond for each of 40 hosts | The time grows with all hosts |
| Each flow's packets, each report of tallies and each change of interest had a frame of its own | 100 frames a second for each layer | All that waits for a host goes in one frame |
| Every report had a whole packet of every layer as its witness | 62 kB a second for each layer and host | A layer has a witness ten times a second |
| Every host of an edge asked all 24 edges for their whole status twice a second | 1,152 handshakes a second | It asks only its own edge, for its counts |

We first gave a witness in every report only to a channel's first layer, and to others once a second. Summary consoles then began up to a second late, and one in twelve had a stretch of 1.38 for 1.26, since a console need not join the first layer.

## Lateness is not loss

Nodes now talk by TCP, on one connection for each pair, so that acknowledgements ride on the other way's frames. A sender keeps up to 1 GiB for a host that is not reading.

That moves a late host's burst to its consoles' sockets, which hold 130 ms of a gigabit line. So a line that has fallen behind hands its packets over at three times its rate, with their modelled times.

What a whole console's socket still loses is counted for that console. A run is void if whole consoles lose over 0.1% of their own packets, however many the rest of the crowd had.

## Stubs

We expected TCP to be enough. On three virtual machines, whole consoles were then 0.43 slower than their twins, with no packet dropped. The path between two such machines carried only about 1.3 Gbit/s, and less while a hypervisor took time, where the sender had up to 2.1. So packets queued for up to 2.6 s, and consoles took that for a silent channel and left it. Cubic in place of BBR filled the same queue.

| Option | Verdict |
|---|---|
| Tell whole consoles how far their packets are complete, as summary consoles are told | It needs a hook in the shipped library, and a queue that grows is late in the end all the same |
| Keep each sender's host under 0.5 Gbit/s | Three hundred whole consoles would all have the slowest lines, and witnesses alone take that much for 39 hosts |
| **Send 45 bytes of each packet, and make it again** | Built |

A channel packet follows from its key, its number and the published object, which is how the lab checks it. So an edge's host passes on its key log, and of each packet only the first 29 bytes and the authentication tag. The other host makes the packet again, and uses it only if it seals to that tag. A wrong packet therefore never turns into a right one: it is dropped and counted, and the checker reports it at its source. Forged packets go whole.

The price is that every host imports the objects, also one that has only summary consoles.

## Twins between hosts

Edges, whole consoles and summaries each had a virtual machine, of which hypervisors took 10 to 20%. Each row is one run, with the rate control that came before the present one. The old lab was not run beside them.

| Between the hosts | Twins' median gap | The worst crowd's mean gap | Drops | The fabric's worst lag |
|---|---|---|---|---|
| Whole packets | 0.43 | | 0 | 2.6 s |
| Stubs | 0.016 | **0.054** | 0 | 0.07 s |
| Stubs, 1% loss, and a host frozen for 0.5 s at times | 0.010 | **0.032** | 0 | 0.57 s |

Both runs with stubs were valid, and both missed the 0.03 that a crowd is allowed. In the first that was a crowd of six pairs on lossy lines. The way between hosts took 0.08 cores of the sender's.

## Access links

| Design | Cost for 7,700 links that each carry 2 Gbit/s, estimated | Verdict |
|---|---|---|
| Packet by packet on the senders' hosts, as before | 1.5 billion hops a second, on five threads | Impossible |
| The same model on the consoles' hosts, with packets made up from tallies | About 20 cores, and 40 more for neighbours' TCP | Not built |
| **A fluid on the thread of the link's consoles** | Under a core in all | Built, as `summarised = true` |

The edges' hosts stop at the link above, and a line multiplies that link's tally by the share that its own link passed in that slice. Since light consoles load no link, the sample is of links and not of homes: 7,700 links have only summary consoles, and the rest only light ones.

A test puts 100 Mbit/s of channels through both models for a minute.

| Link | Lost as a fluid | Lost as even packets | Mean delay: fluid, packets |
|---|---|---|---|
| 80 Mbit/s | 20% | 20% | 53.0, 53.1 ms |
| 200 Mbit/s, with four neighbours | 0.013% | 0.007% | 48.7, 46.9 ms |
| 120 Mbit/s, with ten neighbours | 0.96% | 0.13% | 53.0, 51.0 ms |

We expected the last row to agree too. But with its packets in bursts 2 ms apart, the packet model loses 2.5% there. So beside many small windows the loss is known only to within that range, and the test holds the fluid inside it.

A summarised link has no queue on the way up, no lower-effort class and no BBR, and its neighbours' share is not reported. Whole consoles can't be below one, so twins check the lines and not these links.

## The fluid bound

A report now gives each crowd's p99 beside that of a fluid schedule for the same consoles. It shares only the link that a line hangs from, so that links can be worked out apart and in parallel. That can only make the bound stricter than one that shares every link.

## The scenario

A 48 GB build takes four hours on 25 Mbit/s, and `time_left` hid the costs of a start. So each of the five builds goes to one band of lines, and is as long as those can fetch in 4 to 10 minutes. An access link then carries about 2 Gbit/s of channels, where five builds for all lines would take 5.

Most whole consoles have slow lines, to save cores. There are 192 relays where the target needs about 3,300, as each is a process on an edge's host.
