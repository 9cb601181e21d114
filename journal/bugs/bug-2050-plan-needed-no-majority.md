# Bug 2050: `plan` said that one edge of three must be up

**Found by** a tester, who made the fleet that `plan` advised for a small release, and left it with as many edges as it named. That fleet served nobody.

**Cause.** The count came from the load alone. For four edges on three sites it also gave no warning, though the loss of the site with two stops the fleet.

**Fix.** The count is at least a majority of the voters, and `plan` warns if a lost site leaves fewer.

**Test.** `a_small_release_still_needs_most_voters`.
