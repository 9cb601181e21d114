# Bug 1201: an edge that had just started bore out a leader whose clocks had stopped

**Found by** a sweep of the fleet's simulation, in seed 3301186133 ([bug 1158](bug-1158-key-kept-by-a-late-leaders-time.md)).

**How it showed.** A leader began an era, and all its clocks stopped 0.8 s later, for 5.4 s. One follower lost its time meanwhile, and the other started. Both took the leader's time, and used a key for over 25 s.

**Cause.** As an era begins no follower has the time, so each counts from when it first hears of the era, and that count bears the leader out. The edge that had started first heard of the era as the leader woke. Its count was as far behind as the leader's clock, and looked right.

**Fix.** A count bears the leader out only if its edge had accepted the era before that was committed. The leader notes who had. Without a quorum of those or of real times, it begins another era. Any count can still show a leader that it is behind.

**What was left aside.** A follower could judge this itself, by whether the era came as a proposal. But a proposal can lie in the socket of a paused edge. The test plays that too.

**Cost.** If one of those edges dies within an era's first half second, the group may begin another about a second later. No message changed.

**Test.** `an_edge_that_missed_the_start_of_an_era_does_not_bear_out_a_leader_whose_clocks_stopped` failed before the fix. The seed was also played with the rule held back until the pause, so that nothing was redrawn. The leader then began a new era, and the run passed.
