# Bug 207: an edge that was left out under a fast clock took over when every edge restarted

**Found by** the tester of the core.

**How it showed.** Two edges went on without the third while a clock was an hour ahead. Later one of them got an old disk, and the fleet went on without the other. When all three then restarted, the edge that was left out was elected.
The two with the confirmed changes were contradicted, and nothing served.

**Cause.** The first fence was drawn by the fast clock, and so lay above the second. Only a majority that remembers could reject it, and after a restart none does.

**Fix.** A quorum whose boot witnesses vouch for their disks has every confirmed change. They now neither wait for nor vote for a log that ends a fence above theirs. That does not apply if the higher logs are a quorum of other members, as after a restore from before the fleet grew.
The tester's script had already begun to pass with the fix of [bug 118](bug-118-two-clocks-refuse-good-tokens.md), which outvotes its one fast clock.

**After a power cut.** No witness vouches then, and at first this stayed open. We had thought that it looked just like a rollback of the two disks, after which the later log must win. But disks that are rolled back hold the start of the later log,
and these hold entries that it lacks. Electing it can only stop the fleet, since they will never follow it. Each report now gives the entries on either side of its log's last 32 fences, and a quorum whose committed entries were skipped sets the same ceiling.
The fleet is held as after any power cut, and the edge that was left out shows its marks and passes on its revocations.

**Cost.** None. But the survey's new field at first had no default, which broke the rolling upgrade from 0.3.

**Tests.** `an_edge_that_was_left_out_does_not_take_over_when_every_edge_restarts`, and `an_edge_that_was_left_out_does_not_take_over_after_a_power_cut`, which replaces the test that asserted the bug.
