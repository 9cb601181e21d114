# Bug 1039: voters that had been paused served without a later ban as they woke

**Found by** the fleet's simulation, once runs with clones drew pauses too. 2 of 6,000 seeds failed.

**How it showed.** Most voters were paused, with their clocks running, while a clone or the edges left by `continue-without` confirmed a ban. They woke, made a quorum among themselves, and served until their leader's next look at the archive.

**Cause.** The wait of [bug 1030](bug-1030-ban-at-a-clone.md) counts on that look coming each second, and a paused leader makes none.

**Fix.** A node that finds 1.5 s between two of its turns reads the archive before it answers a read as the leader. It waits until that read has ended or failed, for 3 s at most.

A first limit of 1 s was too short for an archive 0.5 s away. The next form did not wait if the archive had any fault, and a real edge still served in one run of 18. No log of that run was kept. Reading showed two ways: a request that times out in the pause, and a pause within a turn. Both are closed.

**Cost.** Such a leader serves one read of the archive later, or 3 s later if that hangs.

**Test.** `voters_that_were_only_paused_when_the_rest_went_on_serve_nobody_as_they_wake`, which also shows the failure with the rule broken. `paused-voter-serves-a-withdrawn-title.py` plays it on the real programs, and failed in one run of three before the fix.
