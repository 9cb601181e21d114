# Bug 7: an edge that had missed a withdrawal admitted new consoles

**Found by** the tester of the core, and by the tester of the record of clients' requests.

**How it showed.** A follower of a deposed leader served a withdrawn title for 17 s after `withdraw` had returned. One that woke from a pause did so for 1.7 s.

**Cause.** Any append that an edge accepted made it current, from when it arrived. Its sender may have no quorum, and it may have lain in the socket.

**Fix.** Only an edge's own quorum read makes it current, from when it *asked*. The leader is no exception. Edges read every 250 ms, at the same moments of fleet time, so that the leader's rounds of heartbeats serve many.

**What that uncovered.** Reads also set an edge's clock. At one in 5 s, a leader whose clock had stood still was usually shown that by two others before it could mislead them. At four a second it dragged them back first, and
`a_leader_whose_clock_missed_a_pause_takes_the_time_from_the_others` failed. Readings now set a clock back only once they have been behind it for 3 s. A first try applied that only to readings over 0.5 s behind,
and the test still failed: a clock that stands still drags the others back in smaller steps.

**Cost.** Each edge makes four reads a second where it made one in five seconds.

**Tests.** In `tests/currency.rs`: `a_follower_of_a_deposed_leader_is_not_current_and_answers_no_read` and `heartbeats_that_waited_through_a_pause_make_no_edge_current`.
