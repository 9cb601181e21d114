# An edge keeps its consoles through an outage, and each newcomer has one turn

## The problem

An edge that lost its majority closed every connection, and went on telling probes that it was open. So a short outage began a storm of handshakes, each of which was refused, and its end began another.
In a full fleet, a console took a turn at every edge that it asked, and each edge counted it. The waits that edges named were then many times too long, and free places stood empty.

## The design

**Suspension.** A session stays, with its place, and gets no key, ticket or block until the edge is current and has checked it again. The console is refused every 5 s, which keeps promise 3, and probes other edges.
It moves only if one says that it can serve. An edge that wakes from a pause says nothing for 3 s, since its majority is usually back sooner than a crowd can be told.

We first meant to close connections after a minute. Nothing is gained by that, and it would bring the storm back for longer outages, so there is no limit.

**One turn.** A probe says whether its console has a turn already, whether it has data, and how long it has waited. All of an edge's shards share one waiting list. Those with no data come first, since the others have [passes](downloads-with-no-place.md).
A console can lie about all three, and gains only an earlier place.

**Memory.** The default of `max_connections` was 130,000 on any machine. It now allows 30 kB for each connection in half of the memory.

## Cost

A probe grew from 18 bytes to 21, and an edge of 0.6 doesn't answer it. Like `Full`, the answer `NoQuorum` is not authenticated, so a console waits at most 2 s for having heard it.
