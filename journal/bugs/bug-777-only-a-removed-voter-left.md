# Bug 777: `continue-without` left only a voter that was being removed

**Found by** the tester of the operator's tools.

**How it showed.** The command exited 0, and the fleet served nobody.

**Cause.** A voter whose removal waited for the archive counted as one that is left.

**Fix.** If only such voters are left, edges with no vote get the votes. If there are none, the command refuses and says what to do.

**Cost.** None.

**Test.** `the_fleet_does_not_go_on_with_only_an_edge_that_is_being_removed` failed without the fix.
