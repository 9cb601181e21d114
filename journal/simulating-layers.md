# Simulating layers

What the simulation gained when the carousel became a fountain, what it found, and which of its tests changed.

## Extreme values

One altered train packet could abort 0.2.0's `get`, and the fuzz targets covered only parsers.

| Option | For | Against |
|---|---|---|
| A mock edge that builds each message with extreme fields | Every field can be extreme at once | It must be rewritten with every message, and it reaches only the states that its author scripted. It bypasses QUIC |
| **A meddler between a real client and real edges** | Both ends run the whole protocol. It edits encoded CBOR items and varints, and keeps an edit if the message still decodes, so it knows no layout | Mostly one or two fields at a time. A run takes 0.1 to 0.5 s |

The meddler was written against 0.2.0, where it made the client panic on 59 of 3,300 seeds. Every backtrace that was read was the known negative
duration. Moving it to the new protocol took a few lines. On layers, no seed has made either end panic. As a libFuzzer
target it manages two runs a second, so 15 minutes gave only about 2,000 runs of each side, and seeded sweeps are the better use of a core.

## Recovery

A console must fill 90% of its line with channels from 15 to 25 s after the last trouble. 0.2.0 failed 21 of the first 40 seeds. The first
controller on layers failed 12 of 60. The traces showed states that never ended, as had been feared:

- A brief burst of loss was taken for a policer. The test for a cap on multicast then passed, as the console was under its line, and it stayed on unicast.
- A console took its line for 12% faster than it was. It then went round sharing, probing and overshooting every 4.7 s.
- In the `faults` trial, a console with only one layer deferred to its neighbours for good, having no layer to give up.

## A forgery under a key that has just been disclosed

The forger learns each key of the chain as it is sent, and at once tags a wrong symbol of that key's interval. A new check compares every row that
a console passes as authentic with the edges' own. A wrong row can't cause a wrong byte, but it spoils a generation of up to 48 MiB.

| The console drops a packet that | Seeds on which a forged row passed |
|---|---|
| came after a true packet of the interval that disclosed its key | 13 of 300. On slow layers, after a join and after loss, no such packet has come yet |
| is over 50 ms later than the packet before it; after 50 ms of such packets, it believes the next | 5 of 300. The packet that ended the doubt could be the forgery |
| the same, but believes the least late of them | 1 of 600 |
| the same, for a jump either way, as a restarted fleet's clock jumps ahead | 4 of 3,000 `mixed` seeds |

The last step cost a line of 400 kbit/s a quarter of its packets (stretch 1.73, from 1.30), because the three trunks' packets are due at the same
instant and the line spreads them over 56 ms. The allowance was therefore made to grow by two packets' time.

For the seeds that still failed, the guess was that an overfull line's delay fell between two true packets. Printing each packet's lateness showed otherwise. In three
of four seeds the console was on slow layers, where that allowance had grown past the 100 ms by which a forgery is late. In the fourth, two forgeries in a row ended the doubt.

So the rule now states TESLA's own condition: less the path's delay, a packet must have come 25 ms before its key was public. That leaves 75 to 125 ms at any rate. The delay is the
least lateness among the last two runs of packets and the packet that disclosed the key. Looking ahead to that one costs nothing, and spares a console the 50 ms that it dropped
after each join. It replaces the check of order, the doubt and the allowance. Holding packets until some later ones were verified was set aside, as it would read each symbol from memory twice.

That passed the 3,500 seeds of which six had failed. Of 4,000 new ones, one failed: a forgery was the first packet after an outage, and a queue built up before its key came.
So while there is no earlier run, a console also looks at the next four packets, though they are not verified yet. It can't always do that, as a forger could then
have true packets dropped by sending false ones that seem early. With that, no forged row passed in 4,000 more seeds.

No rule of time can stop a forger who keeps every true packet from a console. Its stream is then just a slow path's, and the hash is what catches it.

## Other findings

- An edge announced a channel once on each connection, and a console forgot a channel that it left. After a pause it then got one block every 4.6 s for good.
- A console with no multicast reported no rate for its line, so it was never invited to its home edge.
- A wrong guess: four seeds seemed to break promise 4 after a damaged token. The simulation's "damaged" token was a valid name that never expired.
- Edges check a token's expiry periodically, so a join may get a key a second or so after it. The check is therefore the promise's own: no packet 30 s later.
- In 0.2.0, a wanted range waited 16 s when its edge died while channels kept flowing. The test allows 9 s, and passes on layers.

## Tests that changed

| Test | Change | Why |
|---|---|---|
| `a_link_of_three_lines_holds_no_console_back_much` | The bound for a title planned for a wide link is 1.35 again | ad252bc had loosened it to 1.5 |
| `a_flood_of_forgeries_sends_consoles_to_unicast` | Now `…costs_only_its_room_on_the_line`. With 20% and 50% forged the bound is still 2.0. **With 100% it is 2.4, and the stretch is 2.35.** It adds a bound of 1% on unicast | Consoles no longer flee to unicast, which would let one forger load the edges with a whole crowd |
| `fast_leaves_are_found_however_late_packets_are_handed_over` | Now `a_very_slow_line_is_filled…`. The bound is still 1.19, **but net of the code's 8 surplus rows, so 1.28 in all** | Headers and surplus alone come to 1.144 on a title of 109 rows. Such a title on such a line really is slower than in 0.2.0 |
| `a_crowd_that_is_slowed` | The planted slowing is a cut, and no longer forgeries | It only shows that the comparison can fail, and no longer failed with forgeries when it was changed |
| `the_promises_hold_under_random_faults` | It no longer demands repair on a channel, and counts late keys for evictions | Both mechanisms are gone |
| `seeds_that_once_broke_a_promise_keep_them_all` | It gains 35353, 60778, 61700 and 66492 | 0.2.0 left those failing |
| `companions.rs` | Now `lossy_lines.rs`, with the same bounds | |
| The examples `homes` and `shared_link` | Removed | [The benchmark of the real length](real-length.md) has their homes and links, and takes any length |

## Changes to the controller that these tests led to

They were tuned on the tests named, so those tests are no independent evidence for them.

| Change | Gain by itself | Cost |
|---|---|---|
| Startup's drain ignores the unknown leave delay, and its first steps don't wait for samples | At 2 Mbit/s, a move to the home edge costs 0.2% and not 2%, and 5% late copies cost 8.4% and not 19% | None seen on five kinds of home |
| The first drain gives up 30% | Cubic, already filling a 20 ms queue, kept 36% or more on six of eight lines, up from three | None seen |
| A still queue is taken for the path's delay only under 12 ms | With the row above, the two other lines go from 7 and 8% to 33 and 38%. Alone it changed nothing | None seen |
| The fair share is 53% and not 57% | The least of the eight goes to 36% | Beside BBR throughout, the stretch goes from 1.04 (worst 1.19) to 1.09 (1.28), measured together with the rows above and below |
| A console shares only once cuts have taken it under 92% of its line | Late copies cost under 8% | Not measured alone |
| A probe's waste counts as a share of the line, not of the slowed rate | 14 to 11 failures in 150 recovery seeds | The worst console below a deep swing went from 1.81 to 1.88 |

Sharing after two cuts and not three was tried too. It gained nothing once the other changes were in, and made late copies cost 11%.
Beside Cubic on a queue of 10 ms, the other download still got as little as 5%.

## Seeds outside the tests, as recorded by fc827f5

These seeds are outside the ranges that the tests run. No seed broke promise 1, 2, 4 or 5, was silent for 10 s, or caused a panic.

| Trial | Seeds | Failed | How |
|---|---|---|---|
| `faults --seed 70000` | 1,500 | 4 | One console, whose multicast was capped at a fifteenth of its line, did not finish in time. In three a forged row passed |
| `mixed --seed 40000` | 2,000 | 3 | A forged row passed |
| `hostile --seed 4000` | 100 | 1 | One console took twice as long |
| `recovery --seed 1000` | 150 | **11** | One console had 68 to 89% of its line in nine of them, and 43% and 4% in the others |
| `odd-edge`, `odd-console`, each `--seed 10000` | 500 each | 0 | |

Every forged row passed where the forger sent half as many packets as the edge. Such a row spoils one generation, which is then fetched again.
