# Bug 2410: an older move of a branch undid a later rollback at a seeding

**Found by** a tester of the operator's tools, in 6 of 9 random forks that ended with a seeding.

**How it showed.** A branch's move to `game-2` was lost in a restore. An admin made it again, found the build bad, and ran `branch back`. After `seed-archive --from folder`, players got `game-2` again. A removal of a branch was undone in the same way, and every command exited 0.

**Cause.** A lost edit of a branch yielded to any move that the winning history had made since the fork, by slots alone. That takes the winner for the later history, which holds when an edge returns late. It does not hold when the operator seeds from the older of two.

**Fix.** A lost rollback or removal now overrules the winner's last move of that branch if the two entries' times of day say that it came later (`LostMoves` in `history/lost_moves.rs`).

Going by time for every lost edit would have been shorter, and wrong. A lost move forward also returns as a whole branch, and the winner drops the builds that this lacks. If one history had moved to `game-2` and the later one to `game-3`, players would have been sent back to `game-1`, which nobody asked for. So only an edit that took the branch's build away overrules anything.

**Cost.** Telling that takes the branch as it was at the fork, which is one replay of the chain. It is made only if both histories have moved the same branch. If either entry has no time of day, the winner's move stands, as before.

**Test.** `a_rollback_or_a_removal_overrules_an_older_move_but_a_move_forward_does_not` in `history/returns/tests.rs`, and `tests/regressions/history/seeding-from-the-folder-undoes-a-later-rollback.py`.
