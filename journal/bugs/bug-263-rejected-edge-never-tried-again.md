# Bug 263: an edge whose certificate was once refused was never tried again

The tester of clients found it by reading the code.

**Cause.** A download kept its rejection of an edge for ever. If that edge's certificate was renewed, or the edge upgraded, and the others then died, the console waited beside a running edge. Rejections from different hours could also add up to a failure.

**The first fix** ended rejections after a minute. On the real programs that worked, but left the minute itself: when the other edges died 3 s after `certificate renew`, 8 of 18 consoles were silent for all of the 20 s that were watched.

**Fix.** A rejected edge misses one round of 4 s, and a console that has an edge forgets its rejections. A download still fails if one search rejects every edge within a minute.
A rejected edge's word that it is full or congested only draws a handshake, since it may be another fleet's. The longest silence in that run is now 4.4 s.

The tester of this fix found two faults in its first form. A rejected edge still got no tunnel for a minute, and its word that it was full was dropped for as long.
The handshakes with a foreign edge also kept putting off the turn of an edge that answers no probe, for ever. They now count for nothing in the search's pace.

**Cost.** While a console searches, it makes up to one handshake in 4 s with each foreign edge.

**Tests.** `an_edge_that_was_rejected_misses_only_one_round` replaces a test that expected the minute. `rejections_add_up_to_a_failure_only_within_one_search` and
`a_foreign_edge_puts_off_neither_the_turn_of_one_that_answers_no_probe_nor_its_own_tunnel` are new. Each fails with its part of the fix undone, and the run on the real programs failed before.
