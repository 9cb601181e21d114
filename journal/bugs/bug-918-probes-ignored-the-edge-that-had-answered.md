# Bug 918: heavy loss as edges die, a second try

This is [bug 63](bug-63-loss-as-edges-die.md). It is rarer, and **not mended**.

**What the traces show.** A console that had just heard the one live edge still sent two probes in three to the dead ones. Bursts then took every answer of the few that were left.

| Option | Of 500 seeds of `deaths`, with a silence |
|---|---|
| As it was | 32 |
| An edge that has just refused is dialled again sooner | 33 |
| **On a lossy line, every other probe goes to the edge that last answered, for 10 s** | 16 |

**Cost.** No more probes are sent. If that edge has died too, a round of the others takes twice as long.

**What no design can do.** We also traced the two silences that [bug 911](bug-911-lone-edge-is-found-late.md) and [a later check](../checking-replaced-tests.md) left. In one, the line dropped 19 answers in a row.
In the other it dropped six of seven probes or their answers, and we did not see where the seventh went. More probes make such runs rarer, and none rules them out.

**Tests.** `heavy_loss_just_as_edges_die_silences_no_console` is new, and is expected to fail. `on_a_lossy_line_the_edge_that_last_answered_gets_half_of_the_probes` shows the change.
These changes redrew the luck of two tests. The seed of `the_one_edge_of_24_that_returns_is_found_in_time_through_loss` now passes, so another test sweeps seeds for that silence.
`no_late_forgery_passes_in_a_trickle_of_multicast` now first meets its forgery at seed 343, which it tries before its old seeds.
