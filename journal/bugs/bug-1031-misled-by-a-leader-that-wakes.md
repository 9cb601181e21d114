# Bug 1031: an edge that was never paused served by the word of a leader that had just woken

**Found by** the fleet's simulation, once its excuse was narrowed to the machine that wakes. 2 of 6,000 seeds then used a key for too long.

**How it showed.** Most voters woke from a pause or a rollback, and took up to 0.1 s to look at their hardware clocks. An edge that asked them meanwhile served for 2 s under old keys, or without a ban.

**Cause.** One read made an edge current and gave it a lease. It only kept that time from other edges until a second had confirmed it.

**Fix.** An edge serves by a new time only after that second reading, which it asks for 0.2 s after the first. A read whose time is over 0.5 s behind its own, or of another era, counts for nothing.

**Cost.** A follower serves 0.2 s later after a start or a new era. It is ready no later than before.

**Test.** `an_edge_that_starts_as_the_others_are_rolled_back_admits_nobody`, which replaces one that allowed 2 s, and the planted breach `an_edge_that_takes_one_reading_is_misled_by_a_leader_that_wakes`. Both show the failure with the rule broken. `edges_that_read_one_wrong_time_do_not_bear_each_other_out` counted the edges that got a lease from the wrong reading. It now requires that none does.

## What no edge can tell

Take an edge that is cut off just after a read, and another that is also paused then, with every clock stopped. From the moment that the second wakes, both have the same memory, the same clocks and no message. So they do the same, and the first must go on for 2 s, or each election would stop the fleet.

| Option | Why not |
|---|---|
| A quorum read for each request | It would shut out new consoles, at a round trip each. The edge would still send under its old keys. A read for each packet would not help either, since the pause can fall between the read and the send. |
| Less than 2 s | It only shortens the time, and an election takes most of it. |
| Read the hardware clock more often | A read can take milliseconds, and the pause can still fall after it. |

The simulation now excuses only the machine that woke: until it has looked at its hardware clock, or for 2 s if that shows nothing. Before, it gave 2 s in both cases, and to every follower of such a leader.
`an_edge_that_wakes_with_every_clock_stopped_serves_no_revoked_console` is expected to fail.
