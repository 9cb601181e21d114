# Going up to 210,000 consoles

| Step | What limited it | What changed |
|---|---|---|
| 5,000 on 8 cores | Consoles' wake-ups, then a storm of handshakes | Timers wait for packets; [knocks](dialing.md) |
| 10,000 on 32 cores | Consoles starved the fabric | The lab lowers their priority with their number |
| 2,000 on one machine, at 650 kbit/s | 1.9 cores, at 7 wake-ups a second each | The fabric holds a slow line's packets for up to 360 ms, not 160; consoles measure that delay. About 1 core |
| 8,000 on 5 machines | The first run never settled and was stopped. The next held every promise | [Knocks](dialing.md) |
| 210,000 on 117 machines | The console machines' CPU while consoles arrive | A [head start](lab-consoles.md) for starting consoles; more machines |
| 100,000 on one edge | The same, and then while they run | The same |

## The broken promises

Every `[expect]` held in all three large runs, and each still exited 1.

| Run | Longest silence | Consoles silent over 10 s | Console machines with a silence over 7 s | Other |
|---|---|---|---|---|
| `fleet-200k`, 5486cca | 13.8 s | 108 | 14 of 105 | |
| `fleet-200k`, 106fb7d | 13.6 s | 1 | 5 of 105 | |
| `edge-100k`, 95f55c2 | 14.6 s | 70 | 6 of 50 | 6 members had no key at a switch |

In `fleet-200k`, the consoles that were slow had nearly all started in the second half of the arrivals, and waited seconds for their first
offer. The second run logged each machine's idle time, to test the guess that this was the machines and not the fleet. The five
machines with such silences were all among the twelve busiest, with 0 to 4% idle at their worst, against 15% for the median.
No edge used over 0.41 cores, and the fabric dropped nothing. `edge-100k` has the same pattern by machine, but its idle time was not logged.

So 2,000 consoles fit on two cores once they run, with 15 to 50% idle, but not always while 35 a second are starting. That is an
explanation and not a pass.

## The second set of runs

All on d5a402d, with the [head start](lab-consoles.md), which had taken 2,000 consoles on one core from 22 s of silence to 5.
We expected that to be enough. It was not:

| Run | Consoles on a machine | Silent over 10 s | Without a key | Where | Least idle time of the median machine |
|---|---|---|---|---|---|
| `edge-100k` | 2,000 | 10 | 35 | One machine had 76 of the 77 silences over 6 s | 11% |
| `fleet-200k` | 2,143 | 1 | 14 | Two machines had all 14, that one among them | 16% |
| `edge-100k` | 1,053 | 0 | 0 | | 42% |
| `fleet-200k` | 1,479 | 0 | 0 | | 34% |

That machine had 0 to 10% idle for 200 s, with 8% stolen by its host, and half its time in the kernel. So it was short of CPU while
its consoles ran, not only while they started. `fleet-200k` had 98 machines because no more would start just then.

The last two runs test that explanation: the same build, scenarios and seeds, with the slow machines kept in, and fewer consoles on
each. Both exited 0, and no silence passed 6.5 s. They don't show that 2,000 consoles fit on any two cores, which is still missed.
Consoles take 0.8 to 1 core there, and the fabric's node and the tunnels most of the rest. Fewer wakes are what would cut it.

The lone edge peaked at 3.5 and 3.95 cores, against 2.8 on another machine with 95f55c2. We did not find out whether the build or
the machine made the difference.

## Real machines losing power

Five edges on five machines, with kernel sockets and no multicast, under 34 clients, one publisher and six revokers that never paused.
In 190 s: power lost on two, then on all five; a partition of two from three; another, one way; a machine replaced with an empty one.

194 publishes and 141 revocations were confirmed. Afterwards every edge, the new one too, served every one of those titles with the right
hash, and refused every one of those consoles. All 2,349 downloads by consoles in good standing completed with the right hash, the slowest
command in 13.3 s, and no revoked console was served. One publish failed, with an error, while no edge answered. The build was 106fb7d or just after.

The drill was repeated on d5a402d for 115 s, with 24 clients, and with one edge's disk emptied in place of a new machine. 167 publishes and 946
revocations were confirmed, and none failed. All 5,386 downloads had the published bytes, the slowest in 14.2 s, and all 903 by revoked consoles
were refused. Afterwards each edge served all 167 titles and refused all 946 identities. That last check went by name and by `get`'s own
proof, as the script's first try had a wrong flag and had lost the published bytes.
