# Bug 424: an edge that was left out can stop the others

**Found by** one chance failure of `an_edge_that_was_left_out_last_never_takes_over_whatever_the_clocks_said` on a busy machine. It passed 28 repeats. **It is partly open.**

**How it shows.** An edge recovers under clocks that are ahead, and so has a high term. It is cut off, and the other two go on without it, one from an old disk. It comes back still running while one of them is paused for 2 s.
In four runs of four, both of the others stood down, and no edge served.

**Cause.** An edge turns a higher term away only if a majority say, within 0.5 s, that they never voted in it. That the chance failure had this cause is likely, and not shown.

**Fix.** An edge that was current in the last 10 s also refuses a caller across a fence whose log lacks its own committed entries, or that does not report.

**Cost.** An edge that really was left out says so up to 10 s later.

**Test.** `an_edge_that_was_left_out_does_not_take_over_while_another_is_slow`, whose steps are those of the four runs.

**What is left.** It still happens if the other edge is away for longer. To refuse for good would keep an edge that really was left out from saying so while the third is down.
`an_edge_that_was_left_out_under_a_fast_clock_still_stops_one_that_it_meets_alone` shows it.
