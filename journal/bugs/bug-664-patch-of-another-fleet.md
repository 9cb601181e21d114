# Bug 664: a rollback always failed if the record named a patch that the fleet never had

**Found by** the tester of folders, and the tester of studios.

**How it showed.** After a change of provider, every rollback said that no title has this name.

**Cause.** The record keeps patches for ever, and an unknown title was no reason to take another route.

**Fix.** A patch that is still unknown after 2 s is skipped. The wait is for an edge that has yet to learn of it, which would otherwise send a whole release to the full title.

**Cost.** 2 s for each such patch.

**Test.** `a_patch_that_only_another_fleet_has_is_gone_round`.
