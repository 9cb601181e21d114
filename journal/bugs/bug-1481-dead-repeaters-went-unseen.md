# Bug 1481: a dead repeater appeared nowhere, and the fleet stayed ready

**Found by** a study of a provider's release day, which killed a site's repeater while a home used it.

**Cause.** A repeater has no key and speaks to no edge, so the fleet knew only its address.

**Fix.** Every edge sends each repeater an AMT discovery every 5 s, and every second while it gets no answer. Six misses make it down for that edge, and it is down for the fleet if no edge hears it.
`status`, the metrics, two alerts and the live page name it. As with relays, the fleet waits for it only while a release is to come, so that a dead repeater holds up no upgrade.

| What else was weighed | Why not |
|---|---|
| Consoles report the repeaters that fail them | Nothing is known until the release has begun, and one home could lie. |
| Repeaters report to an edge | They would need the fleet's addresses and a key, and routers' own relays can't. |
| One edge probes each | Its route could be at fault, and another would have to take over. All 24 together send one repeater five small packets a second. |
| Answer any discovery from `--sources` | That is every address by default, so scanners would find each repeater, and get a longer answer than they sent. A probe has a mark instead, which makes it as long as its answer. Every other probe is plain, for routers' own relays. |

**What stays open.** A repeater that answers but gets no multicast counts as up. One of 0.6 answers only addresses in its `--serve`, so it shows as down until it is upgraded or the edges are added there. The lab's simulated network sends no probes.

**Tests.** `tests/regressions/counts/dead-repeater-is-named.py`, which sees the bug in 0.6, and `one_dead_repeater_of_the_most_is_named_in_15_s_and_one_that_loses_probes_never_is`, which has 4,096.
