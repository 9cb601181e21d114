# Bug 1036: `remove-edge` passed an edge whose vote the fleet needed until its archive was back

**Found by** the tester of upgrades and changes of edges.

**How it showed.** With one edge of four down, or in a fleet of two, `remove-edge` exited 3 in an outage of the archive. The operator stopped that edge, and the fleet stayed stopped even with the archive back.

**Cause.** The guard counted a majority of the voters without that edge. But no vote moves until the archive has confirmed the change.

**Fix.** While an edge reports a fault of its archive, the guard counts a removal as a stop. The archive can still fail just after the guard, so a removal that exits 3 says to keep the edge running, and `status` warns until its vote has gone.

**Cost.** Such a removal now waits for the archive, or takes `--force`.

**Test.** `a_removal_counts_as_a_stop_while_the_archive_is_down`, which was not run without the fix. The tester's script showed the bug on the real programs, and passes now.
