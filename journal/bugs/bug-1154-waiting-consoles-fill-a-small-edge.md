# Bug 1154: waiting consoles took every place of a small edge

**Found by** the tester of clients and connectors.

**How it showed.** With `max_connections = 9`, nine consoles that waited for a release held every place, and a released title was refused until then.

**Cause.** Waiting consoles may have nine tenths of the places, and the check rounded that up.

**Fix.** It rounds down. An edge with one place now tells a waiting console when to return, and hangs up.

**Test.** `consoles_that_wait_leave_a_place_at_the_smallest_edge`. `shard_with_grace` had one place, in which one of its tests waits, and now has two.
