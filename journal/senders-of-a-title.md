# Who sends a channel, and how members find it

## The problem

Three faults had one cause: a title's eight possible senders were fixed when it was published, and every console joined for all.

- A title lost multicast for good once those edges were replaced, and an added edge never sent.
- Eight sources cost nine table entries a group. Behind a port limited to 32 entries, 65% of the bytes went by unicast.
- An edge could lose a channel only by falling silent, so one that was merely bad kept it. That part is in
  [sender-fitness.md](sender-fitness.md).

## Options

| Option | For | Against |
|---|---|---|
| One source address for each channel, which any edge may send from | Two entries a group, and consoles never hear of a takeover | Routers accept a source's packets only from the direction of their route to it. Unless all edges share one LAN, each takeover needs a route change that Tidecast does not control, and edges need the right to send from addresses that are not theirs. Two senders can't be told apart, so an overlap doubles the load on every member's line |
| Commit each title's senders in the log, and change them in two steps | All edges agree | Needs a quorum and two epochs for each change, so it can't follow deaths or fitness. Joins grow to ten sources |
| Join for the sender alone | Two entries a group | Every death costs each member a message and a join before any packet comes, and up to 2.5 s if its edge died too |
| **Sender and standby, named in the sender's claim** | A single death needs no message. Nothing is stored | Three entries a group, and a double death needs a message |

Only the last was built. The first was rejected on how source-specific routing works, which a bridge in a namespace can't test.

Candidates are ranked by rendezvous hashing over the edges that are able now. The earlier worry was that edges which see a change at
different moments would disagree. They do, and it does not matter: a running channel moves only by its sender's word or silence, and
edges tell members what the claim says, not what they would have ranked.

## What it costs to tell 100,000 members

One death in 24 changes the sender or the standby of one channel in 12, and a member on eight channels has about even odds of
holding one. Telling them all at once would be 50,000 packets an edge at the worst moment. By the same arithmetic, the three
urgencies in `Urgency` send about 29,000 over half a second, for the channels that changed sender. The rest ride with the next key
and cost no packet. When four edges die, 2% of channels lose both sources, and about 16,000 members are told within 0.1 s. These
counts are calculated, not measured.

The 29,000 could wait for a key too, if the old sender were surely dead. It may only be cut off, and then the source filter is
what keeps its packets from doubling the channel.

## The console's own edge dies too

A list by unicast does nothing for a console whose edge was one of the dead. In the simulation, with five edges, one channel and
eight consoles, this is how much longer a download took when the sender and the standby died together:

| | Its edge lives | Its edge died too |
|---|---|---|
| Lists by unicast only | 0.48 to 0.64 s | 3.2 to 4.6 s |
| The console also tries the reserves after 0.55 s | 0.32 to 0.48 s | 1.1 to 1.2 s |

## Seven edges at once

In the audit's `many-down`, seven of 15 edges return, and 6 s later seven others freeze. Members waited 1.2 to 2.1 s for a channel that had
resumed in 0.6 s, for two reasons. Their lists had been made while the first seven were down, so they named only edges that then froze. And a console
whose channels were all silent blamed its line, and tried no reserves.

Lists now name absent edges too, and every silent channel tries its reserves. Trying them for only one channel when all are silent was built first
(4a60fb9). It spares gateways three entries a group during an outage, but leaves the other channels waiting for a new edge.

In 19 runs on 18 seeds, the longest gap was 0.68 to 0.95 s in 18, and 1.35 s in one, whose seed gave 0.83 s the next time. That run kept no consoles' logs, so its cause
is not known. One cause must remain: all five sources of a channel are among seven dead edges 0.7% of the time. Eight sources would close that, and were not
built, as five already cover the four edges that a fleet is meant to lose.

## What went wrong on the way

- **The first edge to be ready took every channel.** In the first fleet test one edge of five had all 16, as the others were not yet
  candidates. After an outage that is a whole title on one edge. An edge now waits 0.3 s for the rest.
- **An edge that lost all heartbeats dropped its channels.** Peers expire one by one, so for a moment it was out of touch while still
  "hearing" a ready edge, which means that it is the one left out. Only a peer heard in the last 0.32 s now counts for that.
- **A takeover looked like a queue.** The standby repeats up to 0.1 s of packet numbers. A console that measures delay against packet
  numbers saw 11 to 42 ms of standing queue, and left its only channel in 7 runs of 13 on the kernel.
