# Bugs 1226 and 1227: an edge that missed a move, and a damaged copy in the folder

**Found by** the tester of operators' tools, on the real programs.

## 1226: an edge that missed a move of the archive never followed its mark

**How it showed.** An edge was down during `seed-archive --archive`, and rejoined the running group. With one more edge down, nothing was confirmed.

**Cause.** An edge follows a mark only once it has heard of that archive's ID. Followers told the leader theirs, but heard one only from the reports that an edge asks for while it has no leader.

**Fix.** The leader's heartbeat has the ID.

**Cost.** About 30 bytes in each heartbeat. A leader of 0.5 does not send it.

**Test.** `an_edge_that_missed_a_move_and_rejoins_at_once_follows_the_mark` failed before the fix. The tester's script passes now.

## 1227: a damaged `history` in the folder hid the bans that waited

**How it showed.** With one bit of that file flipped, `continue-without` exited 0, and a withdrawn title was served.

**Cause.** The copy ended at the damage, so the entries of `history-unconfirmed` did not follow it, and passed for ones that had been confirmed.

**Fix.** That file now [says which slot they follow](bug-1225-status-forgot-a-lapsed-ban.md). `continue-without` refuses if the copy ends before it, and says what to do. That costs nothing.

**Test.** `damaged-unconfirmed-file-is-fatal-or-silent.py` has this case too. That part failed on the programs before the fix.
