# Bug 1400: an `unrevoke` that began before a ban kept it from returning

**Found by** a sweep of the fleet's simulation, in seed 5101110011, which was one of 30,000.

**How it showed.** A fleet and its clone were taking turns at the archive. At 42.55 s the fleet said that a ban was in force, in a slot that the clone had just taken. At 42.56 s an `unrevoke` of that console reached the clone. Its command had last seen entry 49, and the fork was at 59. The fleet gave up its tail and proposed the ban again, which was refused as undone.

**Cause.** A lost ban yields to a grant that came after it, and both halves of "after" were wrong.

1. The grant counted by the slot in which it landed. The guard against old commands counts by what they had seen, but that was never stored.
2. Every entry of the winning history after the fork counted as later than the ban, unless the ban's own group had started after the fork. That holds for restores, and not for clones, which run side by side.

The first guess was that this needed clones. The first half does not: a grant that lies at a paused edge while harm to disks loses the ban does the same.

**Fix.** Each entry's appendix has its time of day, and the least that its grants' commands had seen. A grant undoes a lost ban only if its command had seen an entry that was made after the ban. One number stands for all of an entry's grants, so an old one can make a ban return over a fresh one in the same entry. That errs toward the ban, and costs no memory for each console.

Refusing every grant that began before the group's `Start` would have needed nothing stored. But it fails a long publish across a power cut, and clones can fork with no `Start`.

**What is left.** If the ban's entry has no time of day, as the wall clocks disagreed or a leader of 0.6 made it, the histories are ordered by their `Start`s as before.

**Test.** Three scripts in `faults/lost_bans.rs` and the seed failed without the fix. A fourth shows that a later grant still wins.
