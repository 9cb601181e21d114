# Bug 1742: a build that its branch was rolled back from got no product

**What happened.** `set-product` of a branch skipped such a build. The branch then could not move to it again, and the next publish made no patch from it.

**Cause.** The command went by the builds that the branch still had.

**Fix.** It also takes those that the branch has left, if they have no product. One that a branch of another game has named is left out: it may have been here by a slip, and the wrong product would let one game replace the other ([bug 1428](bug-1424-launchers-word-outweighed-the-fleet.md)). A slip to a build that was on no other branch can't be told from a rollback. The command prints each build that it gives, and can be run again to correct one.

**Test.** `product-reaches-a-build-that-was-rolled-back.py`.
