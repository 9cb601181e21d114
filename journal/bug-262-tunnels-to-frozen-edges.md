# Bug 262: a console tried tunnels to frozen edges before the one that had answered

A sweep of the simulation's `waits` found it in seed 9001486. A home began to drop QUIC and still passed probes, and then five edges of seven froze. The console was silent for over 10 s.

**Cause.** The search for a tunnel took the edges in a fixed order. A frozen edge's system still takes connections, so each cost a turn, though two edges had answered probes.

**Fix.** The last edge that said it is open has the first 0.6 s of that search to itself.

**Cost.** If that edge takes no tunnel, the search is 0.6 s longer.

**Test.** That seed, in `seeds.rs`.
