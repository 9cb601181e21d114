# Bug 63: heavy loss just as edges die gives over 10 s of silence

This is **not mended**. A sweep of `recovery` found it in seed 2126, and the tester of histories showed it on real programs, with up to 19 s of silence.

**Cause.** The console's edge is dead and its channel has stopped, so it sees no loss. To it, that is the same as an overloaded fleet, and it probes at the slow pace that a whole crowd may keep. Then every probe to a live edge, or its answer, is lost.

**What no design can do.** A console that hears nothing can't tell loss from overload, and no live edge knows of it. If a third of packets are lost in bursts of 100, even 150 in a row can all vanish. A larger blind reserve is the storm of `retry-budget.md`.

**What was tried.** The new trial `deaths` kills two edges of three or five as twenty lines begin to lose a third of their packets. These are its first 400 seeds.

| Option | Seeds with a breach |
|---|---|
| As it is | 21 |
| Search once the channel is silent and a request has gone unanswered for 0.7 s | 23 |
| An edge with no majority says so in its answer to a probe, which saves a handshake | 13 |
| Both | 23 |

All 21 are fleets of three, which have lost their majority, and 19 have bursts of ten packets. The first option gains nothing. The second may, but the two together are no better than neither, so these counts are close to chance.

Neither was kept. The second was built only far enough to measure. Older consoles drop an answer that they don't know, and older edges drop a probe that they don't know, so it needs two forms of probe and a way to choose.
It would also be a refusal that anyone on the path could forge, and it would carry no list of edges.

**Test.** `heavy_loss_just_as_edges_die_still_breaks_promise_3` runs seed 2126, and expects the breach.
