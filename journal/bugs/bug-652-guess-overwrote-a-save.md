# Bug 652: a copied folder was taken for the wrong build, and lost a save

**Found by** the tester of folders.

**How it showed.** A copy of 1.0 had the player's `profile.sav`, a name that 1.1 adds. The update to 1.2 overwrote it.

**Cause.** Recognition sampled only pieces that the target lacks, so 1.0 and 1.1 tied. The guess was then recorded as fact.

**Fix.** Candidates are compared with each other, on the pieces in which they differ. A guess is never recorded, claims files only by their bytes, and allows no repair in place.

**Cost.** A damaged pack in a folder with no record is kept whatever its size, so it needs room for a second copy.

**Test.** `neither_a_stale_record_nor_a_guess_makes_a_save_the_builds`.
