# One fleet for IPv4 and IPv6, and names in a profile

## Two families

A provider with IPv4 homes and IPv6-only homes needed two fleets, with two copies of every title and two maps that each believed it had the links to itself.
These options were weighed on paper, and only the last was built.

| Option | Why or why not |
|---|---|
| Some edges in each family | Each family needs its own election for each channel, and its own spare edges |
| Each edge has both, and sends a channel only in the families that have members | Saves the edge's port and system calls. It needs members counted by family in every heartbeat, and a popular title has both anyway |
| Each edge has both, and sends every packet in both | Kept. Packets are a pure function of their number, so the copy is the same bytes under the same nonce. Elections, repair and keys don't change |

The price is twice the channel traffic on an edge's own port: 1 Gbit/s where it was 0.5, for a full title on 24 edges.

Links were the trap. A channel with members of both families crosses a link twice, and an allocator that counted it once would overfill the link by up to its
whole rate. Doubling the cost would be wrong for the many links that have one family. Instead a link sees a title on the second family as another title, with its
own crowd, channels and tier, which is exactly what it is. The allocator did not change.

A console that has both could pick at random, but then every link would carry both copies. So one family has a head start.

## Names

`getaddrinfo` blocks and can't be cancelled. Resolving before the download would let one dead name server hold up a profile's other names for its whole timeout, and
an asynchronous resolver would bypass the system's own configuration and add a runtime to every console. So each name gets a thread that nothing waits for, and the
client starts with no edges and learns them as it learns those in an offer.

The test of a profile whose names all fail found another bug. A download that had no offer yet counted as waiting for its turn on the line, so it never told its
application that no edge answers.
