# Bug 2022: an edge that woke from a pause served banned downloads

**Found by** the check of the promises. It was not in 0.6.

**How it showed.** An edge was paused, a title was withdrawn, and the edge woke 26 s later. Each of its 12 consoles got 65 to 524 kB more by unicast.

**Causes.** Connections now outlast such a pause. A turn of unicast relied on the sweep to have checked its console, and an edge that has only just woken suspends nobody, so old orders were served for up to half a second. QUIC also sent what it had been given before the pause.

**Fix.** Each turn checks its console's standing, as each key does. After 10 s with no turn, a shard takes back all data that QUIC still holds, and consoles ask for it again.

**Tests.** `no_block_goes_out_between_a_ban_and_the_sweep` and `an_edge_that_wakes_from_a_long_pause_gives_up_the_blocks_that_it_had_queued`.
