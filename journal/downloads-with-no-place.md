# A running download needs no place at an edge

## The problem

The first [key pass](key-passes.md) brought keys for ten minutes, and little else. When a third of a full fleet died, every home that used a relay stopped as its tickets ended, though the relays had room.
A holder could not show a new token, was never told that its link had recovered, and could not tell an edge what it was receiving. Each gap had been filled by a request of its own, with its own checks.

| Option | Outcome |
|---|---|
| Spare places for the loss of a site | Set aside: it needs half as many edges again, and doesn't help an edge that is out of CPU |
| One more kind of request for tickets, one for tokens and one for links | Set aside: each would repeat a session's checks, and would have to change with every message about links |
| **A pass carries a session's own messages** | [Built](../docs/internals/protocol.md#key-passes) |

## The design

A request holds the messages that the console would have sent on a connection. The edge hands them to an ordinary `Session` that has no connection, and seals what that says. So tickets, reports, revocation and the links' status
have one implementation. The edge keeps that session until the holder's key ends. It takes no place, and an edge that has too many answers from one that it drops at once.

| Danger | Answer |
|---|---|
| An onlooker replays a request from another address | A request has a serial number and is good for 45 s. A copy changes nothing, and only the holder can open its answer |
| An old answer is replayed to the holder | The answer's key follows from the request's tag |
| A flood is multiplied | Each errand is padded to the length of its longest answer |
| A pass outlives a ban, a withdrawal or a token | Every request is checked as a hello is, by an edge that is current. The pass names its token's end and key |
| A restored fleet publishes the name again | The pass has a mark of the title's incarnation |
| A token is longer than a datagram | It goes in pieces. Signatures are rationed for each holder and each shard |
| A forged refusal ends a download | Only `Revoked` and `Withdrawn` are sent, sealed. All else is answered as a probe, which only says where to ask |

A gateway tries a client's new token by the same errand, without adopting it for the download.

## What it does not do

A pass brings no blocks, so a home with neither multicast nor a relay still needs a place. So does a console that has not been admitted yet. A repeater's tunnel is opened only through a connection.

## Measured

These are the scenarios `scenarios/extra/recovery-*.toml` on real processes, with 200 consoles and 210 places. Each was run once, and all four shared four busy cores, so the fabric ran up to 2.9 s late. No promise broke.

| Fault | Seconds until back at rate: median, p99, last | Target |
|---|---|---|
| A third of the edges die | 0.3, 0.5, 0.5 | Under 3 s lost, which held |
| Every edge is paused for 4 s | 1.1, 6.2, 7.2 | A p99 of 5, **missed** |
| Every edge is dead for 20 s | 6.6, 10.5, 12.9 | A p99 of 10, **missed** |
| No edge has a majority for 35 s | 2.5, 8.0, 16.0 | A p99 of 10, which held |

The busy cores were not the cause. The old rate control held only the lowest layer of a silent channel, and took 2 s to notice its return. It then climbed while a relay's blocks still filled the line, and halved its rate. With [the new one](remembered-line.md), the pause gave a p99 of 4.5 s, and the restart 8.3.

## At the table's loads

These are `recovery-*-at-load.toml` and the scenarios of relays and repeaters, at 79bff693, in a development build. Each ran once on a seed that was not used before, on six cores of a quiet machine, or four for the last two. Three edges shared one core, so 36,000 consoles stand for 12,000 on a third of one.
Most are light consoles, which have no rate, so these times are those of 200 summary and whole ones. No promise broke.

| Fault | Wired homes: median, p99, last | Homes on a relay or repeater | Target for the last |
|---|---|---|---|
| A third of the edges die under 36,000. Seconds lost | 0.4, 0.5, 0.5 | 0, 0, 0 | 3, held |
| All pause for 4 s under 36,000. Seconds until back | 1.0, 1.2, 1.4 | 0.2, 5.3, 6.1 | 5, **missed** |
| All are dead for 20 s under 18,000 | 4.6, 7.8, 8.1 | 5.1, 10.1, 12.0 | 10, **missed** |
| No majority for 35 s under 36,000 | 2.2, 7.5, 9.1 | 6.0, 9.1, 9.6 | 10, held |
| A relay pauses for 2 s under 60. Seconds lost | | 1.9, 2.5, 2.7 | 3, held |
| A repeater dies, and another freezes | | 1.3, 1.7, 1.8 | 3, held |

The two misses were not traced. Nor was this: in the run of the pause, 6,780 consoles waited over 5 s for a block at some time, and one for 17 s. For 4,069 of them it was the wait for their first.

Cores that others shared gave worse runs. There the relay's pause cost at most 2.7 and 3.1 s, and lost repeaters 3.0, 3.2 and 10.3. Lost relays cost 1.3 and 1.8 s, and were run only there. The small run with no majority had a p99 of 11 s, and 4.3 on quiet cores. Runs at load were mostly void there, as the edges never got their core.

On quiet cores `outage-recovery` had a p99 stretch of 1.34 and `choked-edges` 1.17, and both met every bound. With summary consoles on shared cores, one of two runs of the first left two members without a key at a switch, while the fabric was up to 2.9 s behind. That was not traced.

## The two misses, traced

**The restart.** Edges serve 3.3 s after they start, and hear from a relay half a second later. A pass that was answered in between named no relay. The console then asked for news at gaps that doubled with each fruitless answer, and answers for keys and tickets counted too, so it could rest for 8 s. Only requests for news count now. With half of the measured homes whole, the last on a relay took 13.6 s before, and 8.7 s after, in one run each. A wired home took 10.2 s in the second.

**The pause.** With 35 whole homes on the relay, none of them took over 0.5 s, while two summary consoles took 8.7 and 9.9 s. Those share threads with the light consoles, which sent about eight packets each in the pause. So part of the miss is the lab's. Homes on relays now [repeat less](swamped-edges.md).

These runs were at or near 850357f0, on fresh seeds. The machine was so overloaded that in the runs of 36,000 the edges had not admitted everyone when the fault came. So they neither confirm nor replace the table above.

| Fault | The last wired home | The last on a relay or repeater |
|---|---|---|
| A third of the edges die. Seconds lost | 0.6 | 0.3 |
| All pause. Seconds until back | 2.2 | **11.3** |
| All are dead for 20 s | 9.3 | **11.8** |
| No majority, in a run that was cut short 35 s after | 8.5 | **30** |
| A relay pauses. Seconds lost in three runs | | 2.6, 2.6, 2.1 |
| Relays are lost | | 1.5, **8.1, 19.1** |
| Repeaters are lost | | 1.7, 1.8, **3.5** |

The later two of those three runs had two or three cores, on a machine with a load of up to 1,200. With no majority and half the crowd, the builds before and after ran side by side twice. Their last homes took 11.7 and 11.7 s, and then 20.1 and 20.4. `outage-recovery` and `choked-edges` met every bound, with a p99 stretch of 1.32 and 1.16.

**No key at a switch.** Every turn of a console begins by leaving a channel whose last key ends within 0.46 s or so. It stays joined only if it gets no turn in that time, which a starved host can cause. The run with no majority had 426 such consoles, and each had been due at least 0.3 s before the switch. The two runs side by side had 307 and 0 before the changes, and 4,864 and 0 after.
