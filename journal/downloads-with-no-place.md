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

We have not learned whether the busy cores caused the misses.
