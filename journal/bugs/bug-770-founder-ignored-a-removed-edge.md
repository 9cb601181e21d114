# Bug 770: a founder ignored a removed edge that had the later history

**Found by** the fleet's seeds 2701153170 and 2701177333.

**How it showed.** Every voter's disk went back, and then the archive did. The voters began a second history.

**Cause.** Both seeds were traced before anything changed, and in both **a later history was in reach**. An edge that had been removed still ran and read the archive, so it had every confirmed entry. The founder called it, got its report of 73 entries against its own 38, or of 95 against 50, and dropped that report since it came from a removed edge.

**Fix.** An edge with no leader takes the report and the entries of a removed edge that knows of its own removal. That edge counts for no quorum, and is still sent nothing from after its removal. One that does not know is ignored as before, since it may have begun a history of its own, which would then stop every start.

**Cost.** Whoever steals a removed edge's keys could add entries during a cold start, until its certificate is revoked. The threat model leaves that out already, and such a thief could write to the archive too.

**Test.** `a_founder_takes_the_later_history_from_a_removed_edge_that_has_read_it` failed without the fix. `a_removed_edge_that_began_a_history_of_its_own_stops_no_start` guards the other side. Both seeds pass with this change, which redraws neither before its last start.
