# Bug 321: the fleet took its time from one edge that had been paused or slewed

**Found by** the tester of the core.

**How it showed.** One of three machines was paused with its clocks, and the other two processes restarted meanwhile. The fleet then sent under a key from before a revocation, 60 s after it.
If the two had served through the pause, the fleet instead stopped for about as long as the pause. And a leader whose clock was slewed back by a twelfth stretched the lockout to 25.9 s.

**Cause.** Only two edges that are ahead showed a pause, and an edge that has restarted has no fleet time. Followers also set their clocks back to a slow leader's before they were far enough ahead to count.
Reading that code showed a third fault. A leader never renewed its own anchor, so its allowance for drift grew by 17 s a day, and hid any pause that was shorter.

**Fix.** A leader checks its time in the survey that it makes before it trusts a new quorum. There, one edge that is ahead is enough. If no other edge has the time, the wall clocks show the pause, and a new era starts.
With each quorum read, a leader renews its anchor, and moves it forward by what two other edges have gained.

**What was rejected.** Counting every datagram from an edge with no fleet time and a later wall clock as a sign of a pause. A leader with a slow wall clock would then have dropped each new era before the others could learn it.

**Cost.** If the only edges that kept the time have wall clocks over a second slow, a needless era cuts short the keys that members hold. With just two edges running, the faster clock sets the pace.

**Tests.** `edges_that_restart_take_no_time_from_one_that_was_paused`, `a_leader_keeps_up_with_two_edges_that_gain_on_it_and_not_with_one` and `an_edge_that_has_led_for_a_day_notices_a_short_pause`.
The last two were later seen to fail with their parts of the fix taken out.

**What the tester of the fix found.** The first fix doubted only an edge whose wall clock was behind the fleet's. That missed one whose clock had been ahead, and two paused edges beside one right one.
The time of any minority now counts only if all the running edges' wall clocks agree. So with an edge of three down, a leader whose clock is stepped forward now starts a new era too.

On the way, `it_does_so_even_if_its_term_goes_on` failed once under load: followers whose elections it had turned off stayed current. By our reading, recovery turned those on again as it ended, just after the edge had caught up.
The tests' fleet now counts as settled only once recovery has ended. We did not reproduce that failure.
