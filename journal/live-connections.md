# What a live connection is

Promise 3 said that a console "whose unicast works" hears from an edge every 10 s. There is always a worse link, so eight known issues stood against it, and each fix added a rule.

## The definition

A connection is live with 64 kbit/s each way, under 20% loss and a round trip under 1 s. On any other the library itself must speak.
It already did while it searched for an edge, but only once, and not at all while it kept a connection that brought nothing. It now gives a reason after 8 s at the latest, and repeats it every 4 s.
The simulation has a second checker for that, `Untold`, which runs in every trial. The first checker is unchanged, and still applies to every line that the trials draw, live or not.

| Known issue | Live? | Now |
|---|---|---|
| A link under 60 kbit/s in all | No | `applications_are_told_when_a_link_under_60_kbits_silences_their_edges` |
| Five consoles on 60 kbit/s, or 300 on 9 Mbit/s | No | `a_few_consoles_that_share_60_kbits_tell_their_applications` |
| Under 1 kbit/s each | No | `consoles_with_under_1_kbit_each_tell_their_applications` |
| An uplink of 4 kbit/s | No | `a_newcomer_with_an_uplink_of_4_kbits_tells_its_application` |
| A third lost as edges die | No | `heavy_loss_just_as_edges_die_silences_the_edges_but_not_the_library`. Its script is deleted. |
| The slow tunnel | Yes | Mended. `a_tunnel_to_a_slow_home_holds_only_a_few_seconds_of_data` replaces its script. |
| The first try of a relay | Yes | Mended but for a rare 10.3 s, which stays listed |
| Seed 169850906 of `faults` | Yes, with 3% loss | Mended |

Each of the first five plays the same fault as before, keeps its assertions, and adds that no application went untold.

In that seed, a console that had queued for a full edge probed once in 4 s divided by the number of edges. Every other search counts at least three edges. With one edge, two lost probes used up its time.

One case inside the definition is left. A console probes each of 24 edges once in 4 s, so if only one runs, two or three lost probes break the promise. Probing faster would be paid for by a fleet that is coming back from an outage.

## The slow tunnel

[An earlier attempt](bugs/bug-480-refusals-wait-in-a-tunnel.md) narrowed every tunnel's window, which slowed homes that upload. `ss` on the edge showed two states on a line of 60 kbit/s.
In one, TCP knew the line's rate, and held 60 to 170 kB that it had not sent. In the other, BBR took the token bucket's burst for a rate of 400 Mbit/s, and repeated a third of its bytes.
An upload causes neither, so TCP's own counters tell a full line from a long round trip.

Each figure is one run of 24 homes at 60 kbit/s, with queues of 0.2 to 2 s. The runs lasted 60 s, and 30 s with a relay.

| Change | Silent for over 10 s | With a relay | Blocks of 256 KiB |
|---|---|---|---|
| None, on busy cores | 23, up to 20.7 s | 12, up to 12.5 s | 16 |
| The tunnel drops data that TCP has no room for | 1, at 12.0 s | 15, up to 14.3 s | **0** |
| It limits QUIC's window, from a first 14,720 bytes | 0, up to 8.3 s | 5, up to 10.8 s | 10 |
| The same, and a relay's window starts at 4 KiB and triples | 0, up to 8.5 s | 5, up to 11.8 s | 8 |
| **A first window of 5,000 bytes, and a relay's doubles** | 0, up to 9.8 s | 0, up to 9.5 s | 13 |

Dropping looked right, since a router does it, but no block ever ended. With a relay, a capture showed that the edge's whole first flight met a queue that the relay had filled, and TCP took 5 s to repair it.

Eight homes of 10 Mbit/s, each beside an upload that kept a queue of 2 s full, got 194, 264 and 297 blocks in three runs before, and 409 in one run after. The two middle rows had 276 and 273. So the runs differ too much to show a gain, and they show no loss.
With four homes at a time on 64 kbit/s and queues of 0.1 to 1 s, 12 homes without a relay were silent for 8.9 s at most. Of 12 with one, one had 10.3 s.

The smaller first windows cost a fast home two or three round trips at the start of a tunnel, or of a visit to a relay over HTTPS. That is reasoned, and was not measured.

## Probing faster for a lone edge

This was tried later, in d12fe300, and taken out. A console asked each edge often enough that its measured loss would hide that edge once in 10,000 searches.
In the simulation, every edge died under 40 consoles, and some returned after 30 s. Each figure is the longest silence in ten seeds.

| Edges that return | Consoles | No loss | 3% | 15% | 19% | Packets a second at 15% |
|---|---|---|---|---|---|---|
| 1 of 24 | Members | 5.2 s | 8.4 s | 19.0 s | 19.0 s | 7.1 |
| | The same, probing faster | 5.2 s | 8.3 s | 18.0 s | 14.0 s | 20.9 |
| | On unicast | 5.6 s | 11.3 s | 19.2 s | 19.2 s | 7.1 |
| | The same, probing faster | 5.6 s | 11.7 s | 16.1 s | 18.1 s | 19.5 |
| | Newcomers, either way | 6.0 s | 14.9 s | 17.5 s | 19.0 s | 6.4 |
| 1 of 3 | Newcomers | 6.0 s | 8.7 s | 15.6 s | 19.0 s | 1.3 |
| 5 of 24 | The worst of the three kinds | 5.3 s | 5.6 s | 7.1 s | 7.5 s | 7.1 |

The other edges returned 20 s later, which caps these figures. We had guessed that the first search was the whole problem. But a console that is refused searches again, and a newcomer has measured no loss.
Going as fast in every search still left members at 13.4 s with 15% loss, and consoles on unicast at 15.2 s.

So it tripled the load on a fleet that is coming back, and did not keep the promise. To keep it, every console would have to ask every edge about once a second, with no evidence of loss.
All that it would gain is a refusal, since one edge of several has no majority. The known issue stays.
