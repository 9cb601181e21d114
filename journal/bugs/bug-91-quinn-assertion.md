# Bug 91: an assertion in quinn could kill a debug build of an edge

It killed an edge once in a lab test, and was switched off for this workspace alone. Any other workspace that builds these crates for debugging kept it.

**Cause.** When a connection changes path, quinn leaves its probe timer set, and counts packets in flight for the new path only. If the timer ends before anything is sent there, it asserts that this can't be.
A path changes when a console's address does, and changes back when the new one is not confirmed.

**Fix.** A new path gets a ping before any timer runs, which sets that timer anew. quinn's assertions are on again in debug builds. A release build was never harmed, as the timer there simply ends.

**Cost.** One more frame at each change of path. The assertion is still in quinn, and could fire if its own pacing held that ping back. No test or seed has shown that.

**Test.** `an_edge_follows_a_console_that_moves_as_a_probe_timer_ends_or_never_confirms_the_move` fails on that assertion without the fix.
