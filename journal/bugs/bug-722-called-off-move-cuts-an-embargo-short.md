# Bug 722: a move that was called off cut an embargo short

**Found by** the tester of the record of commands.

**How it showed.** One branch waited for a build that `reschedule` had put off for 30 days. Another's move to it was set for sooner, and called off. The build went out at that time all the same.

**Cause.** A title has one release time, and the move had replaced the embargo. The call-off then let the first branch's older move release the build.

**Fix.** The state remembers the embargo that each branch waits for, until that branch is sent to the build again. It is worked out from the history, so no stored format changes. The model of commands has the same rule. It showed in 28 of 2,000 seeds that a first version let a withdrawal lift the embargo.

**Cost.** A few bytes for each branch whose build is rescheduled.

**Test.** `a_move_that_is_called_off_or_put_off_leaves_the_embargo_that_another_branch_waits_for`, which was seen to fail without the fix.
