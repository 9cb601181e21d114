# Bug 826: `migrate` preferred a dead edge's stale log

**Found by** the tester of upgrades.

**How it showed.** Two edges of 0.1 had been restored while the third stayed down. Its log had the higher term, so a later revocation was lost.

**Cause.** Raft's rule, that the highest term has every committed entry, holds only while no disk goes back.

**Fix.** The chosen log must have every entry that any other knew to be committed, or `migrate` names both and changes nothing. IDs alone don't show that: a restored fleet of 0.1 uses them again, and a snapshot hides them. So entries of 0.1 are compared by their bytes, and states by what no later entry could take away.

**Cost.** The operator must leave out the log of an edge that missed a restore, also where the right log would have won.

**Test.** `a_log_does_not_cover_one_that_committed_another_ban_in_the_same_place`.
