# Bug 2242: a move to a lost build said nothing

**Found by** a tester. The edges lost their titles, and a studio published only its present build again. A later `branch back` exited 0 as usual, and every player was then told that the title was lost.

**Cause.** The command went by the history, which does not know what the edges' disks have.

**Fix.** After any move on a fleet, `branch` asks one edge whether a title of the build is lost. If so, it asks them all, and then names the title and the two ways out.

To refuse the move was dropped. A rollback also takes players off a build that may do harm, a title can look lost while its edges restart, and the full count of copies waits 3 s for each edge that is down. No command can give players bytes that no edge has, so the fault was the silence.

**Cost.** `branch set` and `branch back` make one more call, after they have printed the move.

**Test.** `rollback-to-a-lost-build-stops-the-game-silently.py`.
