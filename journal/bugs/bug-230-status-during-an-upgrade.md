# Bug 230: `status` said that a fleet could not serve during its upgrade

**Found by** a review of the fix for bug 12, and confirmed with the program of 0.3.

**How it showed.** With one edge of three upgraded, the new `status` listed all three as serving, said that the fleet could not serve, and exited 1.

**Cause.** It counts only edges that are as current as the best, and an edge of 0.3 does not say whether it is.

**Fix.** Such an edge counts as current if it takes consoles.

**Test.** The edge's `a_fleet_can_serve_in_the_middle_of_its_upgrade`. It fails without the fix.
