# Bug 29: an older command undid a newer one, by a retry or through `restore`

The tester of the fleet's core dropped an admin's line after a `revoke` was committed. A second admin undid it, and the first command, told that it was overtaken, began again as a new one. The tester of the operator's commands interrupted a `withdraw` that had taken effect, and `restore` repeated it after another admin's `publish`.

Neither could tell that it had taken effect, because the mark followed in a later entry. Edit and mark are now one entry, a call whose mark is in the log does nothing, and the retry is gone. It had been there because an edge with no majority may not know of an earlier undo. An edge now waits 0.4 s for a majority before it answers from what it knows, so that a healthy edge answers first. If none is, the `revoke` fails and says so.

Three leads lay beside it. Commands asked how far the log reaches only after other calls, and now ask first. An index from a lost history passed every guard, so a lift must now also name each ban. And a `revoke` of a revoked console could go unnoted, so that an older `unrevoke` undid it.

In a held fleet nobody can tell whether an interrupted command took effect in the history that was lost, so its ban is made even if another admin has lifted the same thing since. Tests: `stamps::a_repeated_revocation_does_not_cancel_an_undo_and_a_stale_one_defeats_an_older_undo`, `stamps::a_command_from_a_lost_history_lifts_no_ban_that_it_has_not_seen` and `records::an_interrupted_command_can_be_run_again_and_undoes_no_newer_one`.
