# Bug 349: `up` waited in silence for edges that could not start

**Found by** the tester of the operator's tools, with expired certificates.

**Cause.** Its wait printed nothing.

**Fix.** Every 10 s it names an edge that it waits for, and that edge's state. It keeps the edges running, so that `certificate renew` can mend them.

**Test.** `certificates::up_says_why_an_edge_does_not_start`.
