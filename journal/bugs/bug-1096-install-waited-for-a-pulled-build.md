# Bug 1096: an install of a branch waited for a build that had been pulled

**Found by** the tester of connectors.

**How it showed.** A studio rolled its branch back and put the build off by ten hours. A running install whose token had no list waited for that time, and would then have installed the pulled build.

**Cause.** Since [bug 942](bug-942-branch-token-outlasts-a-rollback.md), an install looked at its branch again only if its token was refused.

**Fix.** It does so too if the build is not released. If the branch still names it, the install waits for the index instead, and an edge makes that wait follow the branch. A withdrawal still ends the install, as the manual says.

**Cost.** One more index for each such install. While an edge gives the index and not its parts, the install asks again after 2 to 8 s.

**Test.** `an_install_of_a_branch_does_not_wait_for_a_build_that_was_rolled_back_and_put_off`, which was seen to fail without the fix.
