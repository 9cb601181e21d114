# Bug 100: at a full fleet, an admitted console was invited to a full edge and lost its place

The second tester of clients found it. With a map of 300 streets, 27 of 48 admitted consoles were later refused.

**Cause.** An edge took its home edge to have room if that was near the mean load, which is true of all in a full fleet. A full edge ends a handshake before it refuses, and by then the console had closed its old connection.

**Fix.** No console is invited while either edge is over nine tenths of its limit on connections or members. A move that fails then finds a place to come back to. Heartbeats don't carry limits, so an edge takes the others' to be its own.
For fleets where they differ, the console sends a probe with its handshake, and stays unless the home edge is open. None of 24 is refused now.

Keeping the old connection until the new edge's offer was considered. It would need two sessions at once in the console, and would still not keep the console's channel at an edge that is at its limit on members.

**Cost.** A nearly full fleet does not gather a link's consoles on its home edges, so edges tell each other more.

**Test.** `no_console_moves_in_a_fleet_that_is_nearly_full`.
