# A console starts at its home edge

## The problem

In a large map, a console shook hands with any edge, was invited to its link's home edge, and shook hands again. A study of 0.6 counted 1.83 handshakes for each, and the second ones come just when a release has edges at their busiest.

## Options

| Design | Why, or why not |
|---|---|
| The console probes first, and the answer names the home edge | Every download in every map would wait a round trip, and longer where probes are filtered. An answer may be no longer than its probe, so probes would double in size |
| The answer to the probe that goes beside the first handshake names it | The edge has by then paid for the handshake's keys and signature |
| The console works its home out | It would need the map, the feed of addresses and every edge's load |
| **The first packet says that it may be sent on** | Built |

The first eight bytes of that packet's connection ID are a fixed mark. An edge that is not the home answers with 44 to 56 bytes, and neither opens the packet nor remembers it. The answer repeats the ID, so it can't be forged from off the path. An edge of 0.6 sees only a connection ID. In a small map nothing changes, not even a packet's length.

A console marks one handshake a minute at most. If the home edge has not answered 300 ms after its round trip, the console goes back to the edge that sent it, with no mark. The rule for who may be sent where is the one for invitations, which remain for consoles whose home was down or full when they came.

## What it gains and costs

In the simulation, with 1,000 links and five edges, no console is invited to move any more, so each makes one handshake. Each finishes within 1% of its time in a small map, also when its home edge is out of reach. It was not measured on real processes.

A console that is sent on starts one round trip later. Behind a firewall that passes only QUIC it loses 1.2 s, once, since it hears nothing until its second handshake. Short downloads are sent on too, as the edge does not know their titles yet.
