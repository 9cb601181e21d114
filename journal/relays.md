# Relays

## The problem

One home in a hundred without multicast wants 1,420 Gbit/s from the edges, and real networks have far more such homes. Their bytes have to come from below the backbone.

## Choices

These were settled by argument. Only the chosen design was built, so none has figures for the options that lost.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What carries blocks | The edge's own QUIC server, with another table of sessions behind a trait. The shard loop, the congestion control, the disk threads and `Fetch` are the same code | [HTTPS](https.md) came later, and now goes first on a real network. The fabric carries only UDP |
| How a relay is known | Its public key is in the map. Consoles pin it as a raw public key, and edges check one signature | A certificate from the authority would be accepted by the edges' TLS for peers, leaving one check of its role between a stolen relay and the log. It would also expire, and need revoking. A console token with a special claim would let any platform's login service lift an embargo |
| Tickets | A keyed hash, under a key that is derived from the epoch's secret and the relay's key | With a public-key signature a relay would need the fleet's time to judge a ticket's end, and would go on serving with no edge |
| When a relay's keys end | Its report has its own clock, and the edge answers with that plus the time left | With a bare "time left", a relay that was paused would read an old answer and serve for that long again |
| Who renews tickets | The console asks every 5 s while it has orders | Sending them with each key would cost every member about 300 bytes an epoch for something that four in five never use, and consoles on unicast get no keys |
| Which fetches go to a relay | All blocks. The hash list comes from the edge | A rule for what counts as bulk. A top-up now waits for one question and one handshake instead |
| Who knows that a relay is up | It reports to one edge each second. That edge tells the others every 5 s, and at once of a change | Putting it in the log would make each relay's restart a commit |
| Mending rot | A download by unicast for up to 1% of a copy, and from the channels above that | A relay has no peers to ask, by design |

## What a failed relay costs

`sources_tests.rs` plays seven kinds of failure against the console's state machine, with another relay behind and with none.

The first version judged a relay's rate over separate spans of 1.5 s. A relay that slowed to a twentieth in the middle of a span passed that span, and with no other relay
to try it cost 5.3 s. The span now slides, in steps of 250 ms, which alone gave 3.7 s: the console went back to the slow relay after 4 s and again after 8.
A slow relay now rests eight times as long, unless the one that took its place fails outright.

A slow relay and a slow line look alike, and a rule that left every slow relay would send each home whose line dips to the edges. So the console tries one other source, and if that is
no faster it blames the line and goes back.

The first draft closed an order before it proved the block. That was harmless while a wrong block ended the connection and all its orders, but orders now outlive their source.

## The links below a relay

The first version left these to congestion control, so relays' unicast would have competed with channels on a narrow access link. The edge now counts a relayed console's demand on the links
below its relay, and signs its share into the ticket. The share is the larger of an even one and a proportional one. A proportional share alone follows the console's last rate, so one bad
round would have taken many to undo. In one lab run, 6 homes on channels and 12 on relays, whose lines add up to 139 Mbit/s, shared a link of 80. The link was 84% full, homes on channels had
stretches of 1.16 to 1.50, and the edges sent 0.5% of the bytes. Its queue still dropped 16,643 packets, probably because a home's first ticket is issued before it is counted. There is no run without the shares to compare with.

## Where the time goes

On the virtual clock, one console took 100 MB in 16 KiB blocks from an edge, with the homes of `relay-morning.toml` and two seeds. The figure is the time beyond 1.065 times the bare bytes, which is what headers and proofs take.

| Home | Extra time |
|---|---|
| No multicast, 12 or 25 Mbit/s | 1.7 to 1.9 s |
| Wi-Fi that passes 300 kbit/s of multicast, 6 or 16 Mbit/s | 7.8 to 9.1 s |
| The same Wi-Fi at 16 Mbit/s, told to use no multicast | 0.5 to 0.9 s |

So the transport is near its floor, and the rest is the time that rate control takes to give up on the channels.

A proof is 2.7% of a 16 KiB block. A relay now leaves out the levels that the last block's proof had. In the lab, a home's 50 MB title went from 53.25 MB on its line to 52.23. Edges still send whole proofs,
since they should send next to no blocks.

The first run of `relay-morning.toml` shared its cores with a load average of 200 or more, and homes on relays had a median stretch of 2.4. No promise broke. The shard loop had brought along the niceness with which an edge's
shards give way to its channels, and a relay has none to give way to. That is gone, though its part in the figure was not measured.

On an idle machine the same code passed, so that figure was the host's. See [the morning](#the-morning).

## Coming back

At first the edge always named a console's present relay first, so one that had moved to a farther relay stayed there for its whole download. Naming the nearest first would
bring a whole crowd back within one renewal, 5 s, before the relay could say that it was full. So in each span of 5 s the edge ranks afresh for one console in eight. A console follows
unless the better relay has failed it three times in a row. The first draft then counted the console on the links below the relay named first, which it might not move to. A test of the shares caught that.
In `relay-morning.toml` on seed 1, p99 was 1.130 without this and 1.127 with it.

## Several titles

A relay filled one title at a time, at the fastest line's rate. That is the best order only while the link is the limit, and a relay's port is tens of lines: twenty titles of 50 GB would
take over two hours at 1 Gbit/s. It now fills four at once, if their rows fit in what its copies leave of `size`. Mending takes a free place, and interrupts the oldest fill only if there is none.

## Power cuts

SIGKILL keeps the page cache, so it showed nothing. The test now puts the relay on an ext4 image, and shuts that file system down with no flush of its journal, once in the middle of two fills and once just after the last. It found no fault.

## A crowd that loses its relay

The guess was that the edges would suffer. It was the next relay. Consoles notice within a quarter of a second of each other, so one relay on one core was dialled by 100,000 stand-ins in that time, which is far more than any one relay is given.
They rested and tried again as consoles do, while real consoles of 25 Mbit/s were downloading from it. Each row is one run.

| Relay | Its own consoles | Its worst second | They took from the edge | Newcomers connected in 60 s |
|---|---|---|---|---|
| QUIC, refusing once strained, as an edge does | 1,000 Mbit/s | 166 Mbit/s | 2,858 MB | 62,686 |
| QUIC, dropping all but 2,000 first datagrams a second | 1,000 | 854 | 334 | 64,258 |
| The same, on a core that its consoles already fill to 77% | 2,500 | 0 | 10,981 | 30,276 |
| HTTPS, accepting 2,000 a second, with a short backlog | 2,500 | 2,399 | 148 | 84,327 |

Even a refusal needs the handshake's first keys, so refusing a crowd took seconds, and meanwhile the relay's own consoles judged it slow and left too. The limit leaves them two thirds of a core, and the third row is what happens when they need more.
The first run with TCP showed a relay that was not disturbed at all, but no newcomer had connected either. The stand-ins' 2,560 addresses were on the relay's own subnet, which probably overflowed its table of neighbours. They are now behind a route.

### Real consoles

`scripts/relay-loss` has real consoles of 3 Mbit/s on HTTPS, a near and a far relay and an edge, all on four cores. Each row is one run.

| Fault | Consoles | Time lost: median, worst | From the edge afterwards |
|---|---|---|---|
| The near relay is killed | 500 | 0.6 s, 1.2 s | None |
| Its packets are dropped | 500 | 1.5 s, 2.7 s | None |
| Both relays' are | 4 of 25 Mbit/s | 2.4 s, 2.4 s | All |
| | 100 | 2.4 s, 2.5 s | All |
| | 500 | 5.5 s, 8.6 s | All |

The last row asks for 1.5 Gbit/s of QUIC with both ends on those cores, and is probably their limit. The 3 s hold only while the next source has room.

The script's first run showed 1,000 consoles at a relay that had 500. A ticket's holder was a hash under the epoch's key, so over HTTPS each console took a second place at each new epoch, and kept the
first for 5 s. A relay that was over half full would have refused its own consoles. The hash is now under the title's own secret. Counting places for each epoch apart was the other option, and
would have let newcomers take the places of those who had yet to renew.

### At an edge

If 100,000 consoles have no relay left, each of 24 edges gets about 4,000. A copy of `edge_load` had that many of its 20,000 stand-ins keep six blocks on order, all from within 250 ms. The edge had one shard.

| Run | Members lost | The shard's core | Unicast | Longest gap in one's bytes |
|---|---|---|---|---|
| Title on tmpfs | 0 | 92% | 214 Mbit/s | 4.7 s |
| The same, under `perf` | 0 | 87% | 101 Mbit/s | 11.6 s |
| Title on ext4 | 0 | 93% | 160 Mbit/s | 10.9 s |
| The same at a8418dc, after the edge's work on overload | 0, 0 | 99%, 100% | 842, 1,186 Mbit/s | 12.2 s, 9.1 s |

So members keep their channels, and the stranded get a trickle. In the last two runs no key ran out, and four real consoles that came meanwhile were each on layers within 3 s. Stand-ins don't complain of a stall, so the gaps don't show whether promise 3 held.
An earlier run, whose stand-ins arrived at 2,000 a second with their hash lists, admitted only 3,085 and is left out. 100,000 real consoles have not been run.

## A pause is not slowness

`one_relay_serves_both_families` failed once, with its relay sending too little. 40 runs of its steps, eight at once on one core or four, did not repeat that, though a starved core often had a console call its relay slow.
Stopping the relay did:

| Pause | Copies that the relay sent to two consoles |
|---|---|
| 0.5 s, 0.8 s | 2.03 |
| 1.0 s, 1.5 s | 0.42, 0.41 |

The mean over 1.25 s falls under half before the 1.1 s of silence are up. So every silent relay was slow and not dead, and was shunned for 16 to 48 s where a dead one rests for 2 to 6. A home's Wi-Fi would have done the same.
A relay is now slow only once its slow steps have cost 1.25 s. The first version let each good step cancel its own length of that, and a relay that sent for one step in three then cost 4.9 s.
A pause of 1.0 s now gives 2.03 copies. One of 1.5 s is a death, as it should be, and gives 1.22, so the test can still fail on a host that stops its relay for that long.

Reading found a second way to the same failure. An edge that learnt of a console's first relay just after its offer told it only 10 s later. It now does so at once, if the console is fetching.
Which of the two the test had met is not known.

## Caches in status

| Option | Verdict |
|---|---|
| Edges count the consoles that say they use a cache | Shows nothing before a release, which is when it matters |
| `status` probes them | An operator's machine may not reach them, and the alerts would not know |
| **The origin probes them, and reports for them** | A request with no ticket goes through the cache to the origin, so it tests both. Edges then treat a cache like any relay |

A cache's rate is still not known, since hits never reach the origin.

## The unit

The relay's unit was emulated with `setpriv`: no root, one ambient capability, port 443, a read-only config and no writable code. It filled, served over HTTPS with BBR, and reported. It has not run under systemd itself.

## A thousand relays

24 edges and real relay processes shared one machine of 8 cores. With 10, 100 and 1,000 relays, each edge took 5.4, 6.4 and 7.5% of a core, and sent the others 543, 555 and 642 kbit/s. A second run, later, gave 7.4 and 10.2%, and 545 and 645 kbit/s, for 10 and 1,000. There were no consoles.
Reading the code showed a cost that this misses: any relay's news made every session rank its relays again, twice a second. That is now done every 2 s at most.

## The morning

Every run on cores of its own has exited 0. All but the last were before rate control was reworked.

| Relays | Machine | Seed | p99 | Worst | Median with no multicast | Edges' unicast |
|---|---|---|---|---|---|---|
| First version | 6 cores of a busy one | 32 | 1.150 | 1.169 | 1.080 | 0.019% |
| | 8 cores, idle | 1 | 1.130 | 1.131 | 1.066 | 0.027% |
| With returns | 6 cores of a busy one | 2 | 1.179 | 1.182 | 1.079 | 0.018% |
| | 8 cores, idle | 1 | 1.127 | 1.140 | 1.067 | 0.018% |
| | | 2 | 1.127 | 1.178 | 1.068 | 0.018% |
| | | 32 | 1.136 | 1.205 | 1.070 | 0.018% |
| At 3a235ba, a debug build | 6 cores of a busy one | 32 | 1.131 | 1.136 | 1.075 | 0.018% |

The tail is the homes whose Wi-Fi passes 300 kbit/s of multicast. They lose some 10 s more than homes with none, on the same relays.
