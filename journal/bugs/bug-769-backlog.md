# Bug 769: a leader confirmed nothing of a backlog until it had written all of it

**Found by** reading the journal for known faults.

**How it showed.** In the simulation, a grant at the head of 200 waiting entries stayed unconfirmed while they went to an archive 0.3 s away.

**Cause.** One request held the whole backlog, and the leader learnt of no entry until it ended.

**Fix.** A request holds 16 entries at most.

**Cost.** One more round trip for each 16 entries.

**Test.** `the_first_changes_of_a_backlog_are_confirmed_before_the_last_is_written`.
