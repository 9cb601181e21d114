# Bug 262: a console tried tunnels to frozen edges before the one that had answered

A sweep of the simulation's `waits` found it in seed 9001486. A home began to drop QUIC and still passed probes, and then five edges of seven froze. The console was silent for over 10 s.

**Cause.** The search for a tunnel took the edges in a fixed order. A frozen edge's system still takes connections, so each cost a turn, though two edges had answered probes.

**Fix.** The last edge that said it is open has the first 0.6 s of that search to itself.

**Cost.** If that edge takes no tunnel, the search is 0.6 s longer.

**Test.** That seed, in `seeds.rs`.

## After a long outage

The tester of clients found a second form. Five edges froze for 25 s and one woke, and 4 of 24 consoles in homes that block UDP heard nothing for 11 to 13 s more. After eight failed TLS handshakes, each further one waited 4 s.

They now go round the fleet in 6 s, and are at least 1.2 s apart. So while every edge is frozen, a console sends up to 3.3 times as many TLS hellos. `the_edge_that_wakes_first_of_five_is_found_in_time` had 18.9 s of silence before.

**What is left.** With more than about seven frozen edges, a round takes too long. Going faster would have a whole crowd shake hands with a fleet that is only overloaded. It is a known issue.
