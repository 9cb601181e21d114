# Bug 721: a build that was published in an outage went out early

**Found by** the tester of the record of commands.

**How it showed.** While the archive was down, a studio published a held build, moved a branch to it, and moved back. The build was released when the archive returned.

**Cause.** The leader compared the build's committed and served times, and took a build that the served catalogue lacked for released.

**Fix.** Such a build is unreleased.

**Cost.** None.

**Test.** `a_launch_is_taken_back_though_its_build_was_published_in_the_same_outage`, which was seen to fail without the fix.
