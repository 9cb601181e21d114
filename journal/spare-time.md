# Admission follows the time that a shard has to spare

## The problem

[The run of five million](where-the-time-goes.md) collapsed at admission, on edges that used under half of their cores. Four causes had been read in the code, and none had been confirmed.

It showed again on one machine. Three edges shared two cores, and 40,000 light consoles arrived in 30 s, 35% of them on relays. One edge was killed at 45 s. Each edge was also stopped for a fifth of the time, for 150 ms on average, as a busy hypervisor does.
Compilers shared the cores, so these single runs tell causes apart and are no benchmark.

| Build | Wired homes on channels at the end, of 26,000 | Longest wait of a wired home: median, p99 | The same on relays | Refusals | Relays that found no edge, of 4 |
|---|---|---|---|---|---|
| Before, with a busy loop on those cores too | 13,137 | 55, 91 s | 71, 92 s | 136,000 | 2 |
| After, with that loop. The shards got 0.4 to 0.7 cores, and needed more | 25,645 | 6, 72 s | 2, 73 s | 185,000 | 0 |
| Only the changes for relays and turns, with no loop | 4,942 | 60, 77 s | 60, 78 s | 279,000 | 0 |
| After, with no loop | 26,000 | 6, 11 s | 2, 10 s | 39,000 | 0 |

## The causes

**A late datagram was taken for a full shard.** Five windows in 32 s with a mean wait of 50 ms shut newcomers out for up to 12 s after the last. A host that stutters has such a window every few seconds, so the door never opened. In the third row the shards were full for over 90% of the time, on 0.2 cores. This alone makes the collapse.

**Edges did not know their relays.** A relay's handshake went first only if it came from an address at which the map says that it serves. The lab's relays report from another, as any machine with two addresses may. So a relay that left a late or dead edge was refused by every other like a console. One was without an edge for over 13 s.

**Probes were not what made refusing dear.** An edge with 3,091 consoles that refused all others handled 8,000 packets a second, and its profile was one of sessions and unicast. Consoles that it had admitted just before it shut were refused their joins, and each got 1 Mbit/s of blocks for as long as it stayed shut. That now lasts only while its own consoles really fill it.

**The lockout of 25.9 s was not the edges'.** This one was only read. The lab counts from when the operator *asks* until a console *reads* its last packet, and the bound of 25 s runs from the commit to the last packet's sending. That run's fabric was seconds late, and no packet opened under a key from after a lockout.

## The design

A shard counts its *duty*, which is the time that goes to work which can't be put off. It may spend 85% of its time so, and can save or owe 0.15 s of that.

| A turn | Its duty |
|---|---|
| Datagrams were unread throughout | All of its time, with any wait for a core |
| It emptied the socket, and left handshakes or unicast waiting | None |
| Any other | Its CPU time, less the share of its packets that were blocks |

With credit, newcomers get every spare moment. With none they wait in their queue, which takes no other rule: admission slows smoothly to nothing as members near 85%. Only a debt of 0.1 s, which newcomers can't cause, makes the shard full. Nothing else is remembered, so a shard at half load is open again within half a second. Those that it turned away have turns at most 1 ms apart, where they were 5.

A relay begins its first packet's connection ID with eight bytes of its key. A swamped shard still reads its datagrams. When its edge is 1.2 s late it dials another and waits for both, since a fleet that is 0.6 s late everywhere could never finish a handshake in that time.

## Measured

`scenarios/extra/stuttering-edges.toml` had five times its crowd, which is 200,000, and nine cores for its three edges. It ran for 110 s on a machine of 32 cores with nothing else on it, alternately with b9b47a34 and 7d2cbfcb. The later commit has other work too.

| Three runs each | Before | After |
|---|---|---|
| Complete | 123,579, 93,494, 160,753 | All, each time |
| A home's longest wait, p99 | 70, 74, 50 s | 0.9, 0.8, 0.9 s |
| The longest of all | 82, 84, 60 s | 3.8, 3.5, 4.4 s |
| The longest silence | 9.6, 9.3, 9.9 s | 3.6, 3.4, 3.4 s |
| Refusals | 490,000, 502,000, 356,000 | 35,000, 42,000, 72,000 |
| Joins refused | 55,000, 100,000, 43,000 | None |
| The edges' CPU | 353, 338, 370 s | 377, 385, 392 s |

## What a home on a relay costs

Edges that no longer shut early were then really full sooner than planned. A home on a relay has no channel, so it reported every 2 s, and asked for tickets every 5 s in a packet of its own. With the acknowledgements that is about 0.9 packets a second, where a member sends 0.1. At 35% of homes, they sent over four fifths of an edge's packets.

Such a home now sends one report with each request for tickets. 2,500 light consoles on a relay sent 0.97 packets a second each over a download of a minute, with their handshakes, and now send 0.62. A first try sent the report along only if it was nearly due, and gave 0.74, as the two timers took most of a minute to meet.
The price is that its links learn of its rate every 5 s. It still acknowledges each answer in a packet of its own, and the sweep never passes over its session.

## What is left

An eighth of the five million on three edges of eight virtual cores still collapsed, and differently. The edges had admitted until they were really full. One then took over another's channels, its shards fell from 3.2 cores to 1.4, and all three stayed swamped. A reserve of 15% does not cover that, and an edge has no way to shed members. [Swamped edges](swamped-edges.md) has the causes and what was done. On nine edges the same crowd completed.

## Options

| Signal | Why not |
|---|---|
| The mean wait of datagrams | It was [chosen once](out-of-cpu.md), and can't tell a stutter from a full core |
| Their least wait in a window, as CoDel takes it | It ignores stutters, but says nothing until the shard is wholly full, and leaves no reserve for a lost site's passes |
| The time that the thread sleeps | A thread that waits for a core at every wake never sleeps, though it could take far larger batches |
| The clock's time in every turn | A send wakes the fabric or a receiver, which takes the core in mid-turn. An idle shard would look full |

The last three were set aside on paper. A relay's mark is no secret, as its consoles know its key. It has an allowance apart from that of relays' addresses, so whoever copies it can only take things back to how they were.
