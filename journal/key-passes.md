# Any edge gives a member its next key for one datagram

## The problem

When two of five edges died and the rest were short of CPU, 36% of 30,000 consoles lost their channels. The channels were still running. What failed was the handshake, of about 350 µs,
that each console needed within 10 s to get 32 bytes of key.

| Option | Outcome |
|---|---|
| Faster admission alone | [Built too](admission.md). It can't help when the survivors are full, or when 10 s of their CPU are too few |
| A second connection, to a standby edge | Set aside on paper: it doubles every edge's memory |
| TLS resumption across edges | Set aside: it saves 38 µs of a handshake |
| A key tree on the channel | Set aside: about 1.1 Mbit/s to every console at the peak's rate of departures |
| **A pass that any edge can check** | [Built](../docs/internals/protocol.md#key-passes) |

## Measured

Both runs were on four busy cores, were stopped early, and are void by the lab's rule. Each was run once.

| Run | Left their channels | Longest silence |
|---|---|---|
| `takeover.toml` with 12,000 consoles, for 95 s, before | 2,609, or 21.7% | 6.3 s |
| The same, with passes and the new admission | 0 | 2.0 s |
| `two-thirds-die.toml` with 4,800 consoles and room for 3,200 | 0 | **30 s** |

The last run's fabric fell 10 s behind, since 24 edges alone took two of the cores. Its longest silence was a newcomer's, from before the kill. Fifteen members also had no key at a switch.
Neither was traced, so both must be looked for on a machine that holds the scenario.

## What the first version got wrong

| Fault | Fix |
|---|---|
| A removed edge could write a pass for a made-up console, and renew it for ten minutes | A pass names the epoch of its first seal. The leader marks the first epoch after any removal or revoked certificate, and no pass from that one or before is good |
| The limit on answers went by the pass, so an onlooker's copies could use up the holder's | It goes by the pass and the address. Going by the port too was no limit at all, which the review found |
| With no token key in the log, none was checked | Such a pass gets nothing |
| An edge that answered probes and no passes could take most of a console's tries | It gets only the first |
| A console whose sender and standbys died with its edge heard nothing until its next key was due | It shows its pass to a full edge while its channel is silent. At first it also did so on a jammed link, which it only loaded further |

Putting a digest of the fleet's members in the pass does not stop a removed edge, which can work out the digest that its own removal will give.
The price of the mark is that removing a dead edge voids the passes that its consoles are using. A signature by each edge would avoid that, at about 40 µs a pass.

## What 115 more bytes did to the simulation

Four pinned tests failed, and in none had a pass been at fault. Each was a fault that its seed had missed by luck.

| Test | Cause | What was done |
|---|---|---|
| `recovery` 2657 | Both probes to the only live edge were lost, at 30% loss | An edge that is out of service answers a pass as it would a probe |
| A home that caps multicast | One lost ping tripped a breaker. Once a third had tripped, the link counted as jammed for good: 3 of 29 seeds never finished, against 0 of 29 with no pass | A closed breaker waits for the ping's repeat, unless it has seen a collapse |
| `recovery` 21170 | A climb overflowed a shared link, and took what was left, 3.3 of 8.3 Mbit/s, for its line | It climbs again if it ends below what was carried two steps before. Only raising its belief about the line brought 50% of it to 81%, where 90% is needed |
| A flood of forgeries, and Cubic on a short queue | With no pass, 16 seeds gave stretches of 2.32 to 2.41 for a bound of 2.4, and two left Cubic under 6% | Both are known issues now, with guards over several seeds. With bug 385 put back, 0 and 2 of the guard's 5 seeds pass, where 4 must |

## From one part to the next

A pass first named one channel, so its holder stalled at the end of a part. It now holds the open layers of every channel, and the request names one. A request with no epoch is a join, whose answer
announces the channel and has every key that a session's would. Only joins have the padding for that.

A console joins by pass only if it left its last channel by choice, and only while its edge is silent. Letting one whose keys had run out join so was set aside on paper: answers are not
shaped to links, and after an outage 3,000 of them would be 12 Mbit on a link of 14.

### A holder that idled between parts

One real download had stood still at the end of a part. We could not bring that back: not in about 50 simulated runs with a dead edge, nor with three real consoles in a full fleet. Moving faults across the end of a part did find two ways to idle.

| Fault | Before | Now |
|---|---|---|
| Its packets go unheard for 5 s from just before the change | It asked for 3.5 to 5 s, and then stayed off every channel until it had a connection | It asks until its last channel's keys would have ended |
| Its edge dies up to 3 s before the change | It idled about 3 s, until it looked for another edge | It shows its pass once its edge is 0.7 s late, unless it was told to hold off. It idles under 2 s |

## What is left

- A holder has no unicast. It can't get its hash list or its last blocks, so in a full fleet it waits for a place before it can finish.
- It is not counted on its links, and hears no news of them.
- Passes are not renewed after ten minutes. Nothing but caution sets that figure, now that removals are marked.
