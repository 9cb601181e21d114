# Why an edge stayed swamped

## The problem

An edge that was nearly full and lost CPU for a while [never recovered](spare-time.md#what-is-left). It showed on one core. Three edges shared it with a busy loop, and so had 0.12 cores each for 20,000 light consoles, 35% of them on relays. Three more loops ran for 12 s. A trace counted each shard's packets by kind.

| A shard of 5,780 consoles, each second | Calm | 40 s after the loops ended |
|---|---|---|
| Datagrams read, and shed | 1,950, none | 3,020, 2,310 |
| Their wait | 75 ms | 1,010 ms |
| Passes | 0 | 1,170, for 400 tickets |
| Holds | 0 | 1,040 |

## The causes

**The queue was longer than consoles' patience.** A shard shed only what had waited a second, so everything waited that long. A home on a relay then showed its pass, showed it to a second edge 0.8 s later, and told the first that it had left. Every one of these was answered.

**Holds fed themselves.** Each packet at a swamped shard drew a hold, whose acknowledgement drew the next. A calm member of a crowd sends one packet in 10 s, so being held made it two or three times as dear.

**The sweep passed over nobody** in a swamped shard, and never over a home on a relay.

**Homes on relays repeated at QUIC's timer.** No channel had shown their lines to be clean, so they had the reserve of a lossy one.

## The changes

| Change | Why so |
|---|---|
| A full shard sheds at 150 ms, and a pass at 300 | What it reads is answered before its console tries again |
| A calm member of a crowd is held only after three shed packets in a row | A first try applied this to all. Consoles outside a crowd then sent 1.09 times their usual packets, where a test allows 1 |
| The sweep passes over homes on relays, whose keys go with their tickets | Its looks fell from about 1.0 to 0.3 a second for each console |
| A shard that has been full for 5 s invites a thirtieth of its consoles a second to other edges | They leave only for an edge that has room. Closing their connections would cost each a handshake, and a pass brings no blocks |
| A full shard does not look at holders between their requests, and a crowd of them is looked at every 2.4 s | Those looks were prominent in the profile of a swamped edge |
| A console that is held takes its last blocks from its channel, and joins by its pass | It waited up to 35 s for unicast beside a channel that could finish it |
| A home that a relay serves has no reserve | Its ticket leaves it time |

The gains were not measured apart.

## Measured

Old and new ran side by side, on a machine whose other cores were overloaded. The new build of the first row had only the first three changes.

| Run | Old | New |
|---|---|---|
| 20,000 | Still swamped at the end, 50 s later | Open within about 5 s |
| The same, with cores swapped | Open within about 5 s | The same |
| 30,000, which is more than fit | Still swamped at the end | Swamped for about 55 s, and open as the run ended |
| One edge of three keeps 0.02 cores | With the first three changes alone, swamped throughout | It sent 5,650 of 6,500 away, and kept up after 50 s |

On six edges of eight cores, an eighth of the five million had collapsed at a sender's death. With the first three changes, and cheaper links, it rode out that and a lost site. A console cost a shard 13 to 20 µs a second, where it had cost 25 to 28.

## Deaf consoles

Arrivals had stalled members for 20 s, and we suspected a jam. With 50,000 consoles and the lab on four cores, links were indeed taken for jammed, in both builds. The lab ran its consoles late, and an edge can't tell that from a link that loses their acknowledgements. No run in which the lab kept up had a jam.

An edge could also cause it. Just after a shard was swamped, a fifth of its looks found a deaf console, since it had shed their acknowledgements. A jam takes a third. So a shard now takes nobody for deaf until 12 s after it was last full. The run with 104,000 arrivals was not repeated.

## The idle fifth

We guessed that Linux kept shards off the cores of the lab's switch, whose priority is far higher. Lowering that changed nothing, so the idle time is unexplained.

## A large fleet

The whole five million then collapsed at the site's loss, for [another reason](bugs/bug-2023-retries-grew-with-the-fleet.md).

## What is left

If every edge was admitted to its limit, only the reserve of 15% works off a backlog. One such run of `recovery-pause-at-load` stayed swamped for 65 s, while consoles that finished added to the load. A home's requests for tickets pile up in its stream, and each is answered. Answering only the last was not tried.

Such a home still acknowledges each answer in a packet of its own. Holding that for 5 s would spoil its connection's round trip.

One run on three collapsed edges had a gap of 280 s in a channel. Its consoles seem never to have learnt of a new sender, which was not traced.
