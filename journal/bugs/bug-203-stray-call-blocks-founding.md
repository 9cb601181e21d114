# Bug 203: one call from a removed edge blocked founding for good

**Found by** the tester of the core, by reading. It was not tried on the real programs.

**How it showed.** An empty founder that a removed edge had once asked for a vote never founded a fleet, even after that edge was stopped and the founder restarted.

**Cause.** Any call records the caller's fleet on an empty disk, and that record forbade founding.

**Fix.** The record now only makes the founder survey for 2.5 s more. A caller that is still there shows its log in that time, and still blocks founding, since that log may be the only backup.
What the record guarded against is now kept out by [the fleet's own folder](bug-84-second-fleet-and-lost-titles.md).

**Cost.** None.

**Test.** `a_call_from_a_removed_edge_that_has_since_stopped_does_not_block_founding`.
