# Bug 207: an edge that was left out under a fast clock took over when every edge restarted

**Found by** the tester of the core. **It is partly open.**

**How it showed.** Two edges went on without the third while a clock was an hour ahead. Later one of them got an old disk, and the fleet went on without the other. When all three then restarted, the edge that was left out was elected.
The two with the confirmed changes were contradicted, and nothing served.

**Cause.** The first fence was drawn by the fast clock, and so lay above the second. Only a majority that remembers could reject it, and after a restart none does.

**Fix.** A quorum whose boot witnesses vouch for their disks has every confirmed change. They now neither wait for nor vote for a log that ends a fence above theirs. That does not apply if the higher logs are a quorum of other members, as after a restore from before the fleet grew.
The tester's script had already begun to pass with the fix of [bug 118](bug-118-two-clocks-refuse-good-tokens.md), which outvotes its one fast clock.

**What is left.** It still happens if the last restart is a power cut, or `max_outage` is set. The survey then finds two disks that may be old and one with a later log, just as after a rollback of those two, when that log must win.
It takes a second recovery before the true time has reached what the fast clock showed. The fleet then serves nobody, and has to be restored from one of the two contradicted disks.

**Cost.** None. But the survey's new field at first had no default, which broke the rolling upgrade from 0.3.

**Tests.** `an_edge_that_was_left_out_does_not_take_over_when_every_edge_restarts`, and `an_edge_that_was_left_out_under_a_fast_clock_still_takes_over_after_a_power_cut` for what is left.
