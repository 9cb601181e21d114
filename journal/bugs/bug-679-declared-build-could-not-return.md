# Bug 679: a withdrawn build with `--from` could not come back on edges of 0.5

**Found by** the tester of players, who tried the fix for [bug 672](bug-672-product-code-passed-for-a-version.md).

**How it showed.** The same `publish` was told that a name never changes its bytes.

**Cause.** Those edges keep no withdrawn index, so it is made again. That left its kin out, as if 0.5 must have made it.

**Fix.** The index is made both ways, and the hash that the fleet lists decides.

**Cost.** None.

**Test.** `tests/known-issues/installs/build-with-from-cannot-return-on-edges-of-0-5.py`, which failed for the tester.
