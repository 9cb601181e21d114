# Waiting for a release

## The problem

In 0.2 a console that was early got `NotReleased`, hung up, and came back 2 s later: 21 handshakes in 40 s. Two million would have taken about 280 cores, and then all
needed one more handshake at the release.

## The options

| Option | Verdict |
|---|---|
| Name the release time in the refusal, and have the console sleep until then | A release that is brought forward would not reach it. And 100,000 handshakes at 0.5 ms are 50 s of an edge's CPU, where the goal is keys within 10 s. It is only what a full edge does |
| Hand out the offer and join the groups early, so that only the key is missing | Not built. The offer has the title's hash and size, which an embargo should hide, and the start is quick enough without |
| **Keep the connection, and let the edge speak when something changes** | Built in a39c48e |

A waiting console sends one packet in 25 s, and one more 5 to 13 s before the release, so that those whose edge has died have another by then. At the release each thread
makes an offer every 40 µs, and none while its socket has a backlog.

A crowd that starts together would also ask for its hash lists together: 150 GB from an edge of 100,000. Each console now asks at a random point in the first 30% of its download.

## Measured

One run each, at cca81ca, on a virtual machine with 8 cores.

| | Measured | Goal |
|---|---|---|
| `edge_load members 100000 --wait`: the whole edge while they wait | 0.22 cores | 0.25 |
| The same: 99% have keys after | 5.0 s, for 10 s of CPU on three threads | 10 s |
| `unlock`: a waiting console's packets a second | 0.092 | 0.1 |
| `unlock`: from the release to the first block, p99 | 3.0 s | 10 s |

Four later runs waited on 0.24, 0.26, 0.42 and 0.41 cores. In the first two, 99% had keys after 3.9 and 4.9 s. In the other two the machine was slower, and in one of them we saw
its hypervisor take 3 to 6%. **The release then overloaded the edge**: 98% had keys after 30 s, for 70 s of CPU. A thread paces its offers by a fixed cost and by its socket's backlog,
and that is evidently not enough. Both edges were still at all three cores a minute later. That was [traced later](overload-that-lasts.md).

Stand-ins that waited fetched no hash list afterwards. They now ask as consoles do.

`unlock` still exits 1 on 8 cores, for a reason of [the lab's](lab-on-coded-channels.md#a-machine-of-fleet-2m): its 8,000 consoles finish within a minute, and wait up to 18 s to decode.

## Reviews that find nothing

Each waiting console was looked at twice a second, which was most of what it cost. It now rests until a digest of the titles, the revocations and the edge's state changes, or its token needs attention (dda1366).
In turn on one machine, that took 0.26 cores to 0.22. Over 17 more runs on six machines it was 0.16 to 0.25, but for 0.34 and 0.35 on one of them.
