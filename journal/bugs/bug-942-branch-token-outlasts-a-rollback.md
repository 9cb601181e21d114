# Bug 942: a branch's token went on getting a build that the branch had left

**Found by** two testers, apart. The one of the clients moved a branch to a private beta and back, and a running download installed all of the beta. The one of the fleet's core had a player wait for a build that its branch then left, and that player got the build's keys when another branch released it.

**Cause.** A token's titles were checked only when it was shown. Through a branch, the answer changes.

**Fix.** An identity keeps the branches that it depends on, and the one check that sessions, waiters and key passes share asks again. A key pass carries one such branch.

**What failed.** With that alone the tester's script passed, but an honest player was left waiting for another token, with the words "this console's token is not for this title". Every player of a rolled-back launch would have been. An install that follows a branch now asks for the index again, and turns to the build that it names.

A new tester then broke the fix twice. The identity kept only the branches that had the build at its hello, so a beta's promotion to live ended a download whose token listed both. It now keeps them all (`a_token_for_two_branches_keeps_a_build_that_passes_from_one_to_the_other`). And an install that found the same build again stopped following its branch, so the next rollback stranded it. It now rests for 2 s instead. Only the tester's script shows that, and it is not in CI.

**Tests.** `a_token_for_a_branch_gets_no_more_of_a_build_that_the_branch_has_left`, `a_pass_gets_no_key_once_its_branch_has_left_the_title` and `a_running_install_with_a_branchs_token_follows_a_rollback`. The last, and both testers' scripts, fail on the old program.

**Cost.** A rollback makes each such running install fetch one index. A console of 0.5 waits until it is started again. A pass whose one branch leaves the build gets no keys, even if another of the token's branches has it, until its holder has a connection again.
