# Bug 718: there was no patch from a build that had been published with `--no-patches`

**Found by** the tester of a studio's season.

**How it showed.** Build 2.1 got patches from 1.3, 1.2 and 1.1, and none from 2.0.

**Cause.** Builds were ordered by a serial number that comes from their bases, so one with no base sorted as the oldest.

**Fix.** They are ordered by their titles' numbers.

**Cost.** None.

**Test.** `no_patch_leads_back_to_a_preload_and_the_newest_build_needs_none_of_its_own`, which fails with 0.5.
