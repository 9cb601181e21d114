# Going up to 210,000 consoles

| Step | What limited it | What changed |
|---|---|---|
| 5,000 on 8 cores | Consoles' wake-ups, then a storm of handshakes | Timers wait for packets; [knocks](dialing.md) |
| 10,000 on 32 cores | Consoles starved the fabric | The lab lowers their priority with their number |
| 2,000 on one machine, at 650 kbit/s | 1.9 cores, at 7 wake-ups a second each | The fabric holds a slow line's packets for up to 360 ms, not 160; consoles measure that delay. About 1 core |
| 8,000 on 5 machines | The first run never settled and was stopped. The next held every promise | [Knocks](dialing.md) |
| 210,000 on 117 machines | The console machines' CPU while consoles arrive | Not fixed: see below |
| 100,000 on one edge | The same | Not fixed |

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
explanation and not a pass. The run that would settle it, on larger console machines, has not been made: no machines could be had.

## Real machines losing power

Five edges on five machines, with kernel sockets and no multicast, under 34 clients, one publisher and six revokers that never paused.
In 190 s: power lost on two, then on all five; a partition of two from three; another, one way; a machine replaced with an empty one.

194 publishes and 141 revocations were confirmed. Afterwards every edge, the new one too, served every one of those titles with the right
hash, and refused every one of those consoles. All 2,349 downloads by consoles in good standing completed with the right hash, the slowest
command in 13.3 s, and no revoked console was served. One publish failed, with an error, while no edge answered. The build was 106fb7d or just after.
