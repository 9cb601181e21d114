# Bug 380: a line that could not carry the lowest layer tripped its breaker for ever

A sweep of the simulation's `faults` found it in seed 9101003. The title has one layer, which fills the line, and forgeries add half as much again.

**Cause.** After a trip, a console always started again from its lowest layer. Here that tripped the breaker within a second, and an open breaker fetches nothing, so the console spent three quarters of its time idle.
The seed passed at 1512ec6, but the breaker had the same rule then. A first trip needs a lost ping, so the change is most likely one of luck. It was not bisected.

**Fix.** If the least that the console can hold trips the breaker again, and no edge blames a link, the console holds no layer for 15 s and uses unicast.

Among forgeries, a console that joined again also counted the time away as silence, and began unicast at once on top of the layer. That clock now starts at the join.

**Cost.** A line that recovers meanwhile takes up to 15 s of unicast that it did not need.

**Tests.** That seed, which failed before, and `it_rests_if_the_least_that_it_can_hold_trips_it_again`, which fails without the rest. It was not run on the real programs.
