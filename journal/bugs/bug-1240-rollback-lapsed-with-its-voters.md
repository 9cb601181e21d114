# Bugs 1240 to 1242: changes to a branch returned in part, or wrongly

**Found by** the tester of the record of commands. The tester of the operators' tools found 1240 too.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 1240 | A rollback and a `branch remove` were in force in an outage. After `continue-without` from the same folder, players got the bad build and the removed beta again. If the last edge had a launch and lacked its rollback, the branch gave nothing. | A change that returns could only call off a coming move. The fix of [bug 1032](bug-1032-ban-lapses-with-its-voters.md) sent the folder's entries that way, and an edge that returns after a restore always did. | The leader also takes from the branch the builds that the lost one lacks, or removes it. |
| 1241 | An edge that returned took a branch back to a build that neither history named. | Its history had made the coming move early and gone on, which was read as a call-off. | A move stands if the lost branch has its build. |
| 1242 | A withdrawal returned, and a newer move to its build stopped the game at its time. | Only a withdrawal that was made afresh called moves off. | One that returns does too, if the edges agree on the time of day. |

Edges of 0.5 must apply every entry alike, so what a reinstated edit does can't change. The leader adds an ordinary edit after it instead. The state knows that one by its ID, and does not count it as a newer command, which would overtake the rest of what was lost.

A rollback picks a build, so it yields to any move that the other history has made since they parted. As in an outage, the branch stays where it is if the earlier build is withdrawn or put off.

**Cost.** A branch that was removed and made again in the lost entries returns with only the builds that it had both times, which may be none. The fix needs a leader of 0.6.

**Tests.** Seven in `history/returns/tests.rs`, from `a_rollback_or_a_removal_returns_but_no_move_forward` on. They call the new function, so they were not run on the old code. The testers' five scripts failed for them and pass now, and CI runs `tests/known-issues/history/removed-branch-returns-under-continue-without.py`.
