# Bug 1400: an `unrevoke` that began before a ban kept it from returning

**Found by** a sweep of the fleet's simulation, in seed 5101110011, which was one of 30,000.

**How it showed.** A fleet and its clone were taking turns at the archive. At 42.55 s the fleet said that a ban was in force, in a slot that the clone had just taken. At 42.56 s an `unrevoke` of that console reached the clone. Its command had last seen entry 49, and the fork was at 59. The fleet gave up its tail and proposed the ban again, which was refused as undone.

**Cause.** A lost ban yields to a grant that came after it, and both halves of "after" were wrong.

1. The grant counted by the slot in which it landed. The guard against old commands counts by what they had seen, but that was never stored.
2. Every entry of the winning history after the fork counted as later than the ban, unless the ban's own group had started after the fork. That holds for restores, and not for clones, which run side by side.

The first guess was that this needed clones. The first half does not: a grant that lies at a paused edge while harm to disks loses the ban does the same.

**The first fix was wrong.** It stored what a grant's command had seen, and let the grant undo a lost ban only if that entry was made after the ban. The sweeps passed, as the checker asks only that bans hold. The tester of the fleet showed that in an idle fleet the last entry is old: a confirmed `unrevoke` from 5 s after the ban was undone when the ban returned, which 0.6 got right. What a command has seen is only a lower bound on when it began.

**Fix.** The command is told. The edge that names the end of the history also gives the time of day, and the command's stamp carries it. Each entry's appendix has its own time, and that of the oldest command among its grants. A grant undoes a lost ban only if its command began after the ban's entry was made. One time stands for all of an entry's grants, so an old one can make a ban return over a fresh one in the same entry. That errs toward the ban, and costs no memory for each console.

**It must not apply to whole values.** Seed 14200607 showed that. Every lost edit of a branch returns as a restriction, even a move forward, and may carry the winner's own branch as it was. That was harmless while any later edit defeated it. Under the new rule it called off the repeat of its own move, which was confirmed, and left the build with its release time. So a lost branch or map yields to any that has landed since, as before, unless it put off the very move that is coming.

Refusing every grant that began before the group's `Start` would have needed nothing stored. But it fails a long publish across a power cut, and clones can fork with no `Start`.

**What is left.** A time is lacking while the wall clocks disagree, or the command or the history is of 0.6. The grant then wins if its command had seen an entry of the winning history from after the fork, which mends only the first half. If the clocks are set back, the ban wins until they have caught up.

**Test.** Three scripts in `faults/lost_bans.rs` and the seed failed without the fix. A fourth, and `returning-ban-undoes-a-later-grant.py` on real edges, failed with the first fix. Two more play a move that is repeated after its loss.
