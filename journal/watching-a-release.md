# Watching a release

An operator ran `status` again and again, and no metric gave progress or time left. The aim was that someone with only a page can say, within ten seconds of each, that an edge died, that a link lost multicast, and when 99% will finish.

## Where the figures are added up

| Option | Verdict |
|---|---|
| In heartbeats, as links' usage is | Not built. Histograms would multiply the size of each link's item, and no edge acts on them. |
| By walking the sessions for each request | Not built. Sessions belong to their shards, and the cost would grow with the members and the readers. |
| Each report moves its console between buckets, and the reader adds up the edges | Chosen. It adds no packet and no byte to a heartbeat, and costs two short locks a report. |

A console is counted for its title and for its own link, not for each pair of them. The links above are added up when they are read, so shards don't contend for the root. A title's lock is shared by all shards, and that contention has not been measured.

`status` waits 400 ms for stragglers, and calls the rest down. A page that did so each second would flicker, so the watcher keeps one question open to each edge, with 3 s for its handshake.

## What a real run showed

The lab ran 6 edges, a relay and 100 consoles of 4 to 12 Mbit/s, which fetched 24 MiB. The release was at 8 s. One of five links lost multicast at 36 s, and an edge was killed at 44 s. Chromium read the page, on a busy machine.

- **A wrong guess: that `elapsed_ms` is the time spent downloading.** It included the wait for a release. So the first forecasts were 3 minutes where the truth was about one, and the slowest 1% took 62 s by the page and 54 s by the consoles.
  Edges also took a waiter's first report for one from an earlier connection, and left its bytes out of `delivered_bytes`. Consoles now count from their first offer. The page then gave 32 and 56 s, where the consoles had 32.1 and 53.6.
- `missing_multicast` weighs 30 s of bytes, which is too slow for the aim. `silent` goes by the latest report alone. The page named the link after 7 to 8 s, and the dead edge after 3 to 5 s, in the two runs that were timed.
- Once all had arrived, the forecast for 99% was from 0 to 8 s late. Reports are up to 5 s old, and buckets round up.
- **The page counted 97, 94 and 96 of the 100 downloads in three runs**, which misses the aim of 1%. A member takes seconds to notice that its edge is dead, and one that finishes meanwhile tells nobody. Bytes between its last report to one edge and its first to the next are lost too.
  By arithmetic, one death among 24 edges in a release of 90 minutes would lose about 0.01%. The next section has the remedy.
- With no edge killed it counted 100 of 100, and gave 32 and 54 s where the consoles had 32.2 and 53.9. The run with the death had 2.8% fewer bytes than this one.

## Counting through an edge's death

| Option for a download that ends on a dead edge | Verdict |
|---|---|
| Estimate from its last report that it has finished | Not built. It is a guess, and the reports die with the edge. |
| A datagram to a second edge, with no handshake | Not built. It needs its own authentication, and every completion would then come twice. |
| Return to the application only once an edge has answered | Not built. Each download would wait a round trip, and seconds after a death. |
| Hand over the copy, and keep the connection until an edge says `Counted` | Chosen. It adds one message to a download. |

With no answer, the console moves by the same rules as one that has not finished, so a death brings no more handshakes than the edge had consoles. It gives up after 8 s, or when the fleet is full, and it does not leave an edge that is congested.
The library does this on a thread of its own. `get` prints its result first, and then waits before it exits. The edge ends the session at the report, so a program that exits at once holds no place.

The edge had guessed from a report's age whether its bytes were counted already. A console that moves now says what its last acknowledged report held.

A paused edge reads its reports after their consoles have told another. The later edge asks about such a completion in its heartbeats, as it does for failures, and takes its own back. Counters of links in Prometheus, and the histogram of times, keep such a repeat.
A report that is read over 2 s late has its bytes counted only once a timely one follows, and a last report that is 5 s late not at all.

With 24 consoles on three edges, one of which was killed or was paused for 11 s, a watcher counted all 24 downloads and exactly the consoles' own totals of bytes. Before, it counted 19 and 20, and called 4 failed in one of those runs.
A first comparison gave 93.8% in both runs. That was the test's mistake: the lab's rows count what a line carried, with its headers.

The simulation's check of an edge's limits had to learn that `Counted` ends a session. While `Moved` went with the first report, `a_home_edge_that_consoles_cannot_reach_does_not_stall_them` failed by 0.3%: long after its move, one console's unicast ran at 93 to 97% of a clean line for 16 s.
Sending it with the answer to the offer is simpler, and the test passes, but only because timings shift. That fault of the controller remains.

What the dead edge had counted is still its own. `status` leaves it out until the edge is back, a watcher misses what came after its last look, and the edge's bytes start again with it. The test's edge dies before its first report, so it shows none of that. That was mended next.

## What a dead edge had counted

With four of 24 edges down, `status` left out a sixth of the finished downloads, and so put the forecast late too.

| Option | Verdict |
|---|---|
| Totals in heartbeats | Not built. A title's histogram can outgrow a datagram, and heartbeats decide failover. |
| Every report carries the copies of all other edges | Not built. Each `status` would be 24 times as large. |
| Edges push what changed on a stream, and the reader asks four edges for those that were absent | Chosen. An idle fleet repeats its totals every 30 s, and `status` takes a second round only while an edge is down. |

An edge now saves its titles' bytes and times too. Its metrics still start from zero, as Prometheus would take a counter that came back a second lower for a reset, and count all of it again.
Links' counts are not copied, since 16,000 of them would be sent to 23 edges several times a second.

## Bytes that die with an edge

`downloads_are_counted_though_their_edge_dies_just_before_they_finish` once counted 98.3% of the bytes, where it allows 1% either way. We ran many copies of it side by side.

| Build | Runs outside 1% | Worst |
|---|---|---|
| Every edge is told the totals, four times a second | 1 of 24 | 98.6% |
| One is told at a time | 2 of 22, and 6 of 44 | 97.4%, 101.4% |
| One is told every 25 ms | 3 of 34, with 72 at once | 98.4% |
| The same, with 24 at once | 0 of 96 | Exact |

The first two rows ran about 48 at once, so the comparison is not even. The third misled us into doubting that the copies' delay was the cause.
But an edge counts and acknowledges a report at once, so a report is lost if the edge dies before its next copy. We chose 25 ms, which narrows that window and does not close it.
An edge of 24 then opens at most 40 streams a second, where it opened 92 at first and 4 in between. The [crowds' figures](table-of-stretch.md#the-crowds-before-this-release) for edges' CPU were taken with 4.

## Left to do

- The cost at 16,000 links and 500,000 members is not settled. An edge adds up all its links for each answer, and only then keeps the worst 50. If that is slow, rank first. `link_scale` could time `Stats::link_statuses`, but needs over 150 s at that size.
- Two runs of `network set` that race can both succeed if one finds its map in effect already, as it then writes nothing.
- The dashboard's queries are tested in Prometheus, but the file has not been loaded in Grafana.
- A build's full title and patches are not added up, since a console that takes two patches would count twice.
- The lab does not tell its fleet of a scenario's sites, so its page does not group the edges.
- An edge sends every live title and relay in each answer, which has not been tried with thousands of them.
- `network set` compares maps by name. One that equals the map made by `init` is not written either.
