# Bug 102: an edge that had just been removed served a withdrawn title

**Found by** the second tester of the core, with no fault at all: `remove-edge`, and `withdraw` at once.

**Cause.** A command waited only for voters that lacked its change. A removed edge is none, and stays current for 2 s.

**Fix.** The leader waits for every edge that has lately asked it for a read, member or not, and a new leader for every removed edge too. See [bug 8](bug-8-stale-edge-refuses-for-good.md).

**Cost.** A command within 2.5 s of a removal takes 2.5 s longer.

**Test.** `an_edge_that_was_just_removed_is_waited_for_too`.
