# Bug 421: an edge that had missed an `unrevoke` voided the next `revoke`

**Found by** the tester of the core. **It is partly open.**

**How it showed.** `revoke` was run in an outage or an election. It failed, blamed another command, and left the console served.

**Cause.** With no majority, the command took the log's end from the first edge to answer. The log then took the old undo for [a later command](bug-29-older-command-undoes-newer.md).

**Fix.** It goes by the longest log that it hears of within 0.1 s of the first. If its folder records a later undo of one of its consoles, it waits up to 5 s for a better edge. If it still fails, it says why.

**Cost.** With no majority, a revocation is queued 0.1 s later, or up to 5 s in that second case.

**What failed on the way.** At first the wait had no limit. Two testers showed that nothing was then queued, even for the other consoles of a list, and that after a restore an undo of the lost log looks newer for good.

**What is left.** If only stale edges answer for longer, or another admin made the undo, the console is left out. If the command has ended by then nobody is told, and `restore` does not finish it.
A whole fix needs a new command in the log, which names the undos that a revocation knows of. `a_revocation_that_begins_at_an_edge_which_missed_an_undo_is_still_void` shows it.

**Tests.** `with_no_majority_a_command_has_seen_the_longest_log_in_reach` and `a_log_is_too_old_only_for_the_consoles_whose_undo_it_lacks`.
The second needs the new call, so only the tester's script was seen to fail without that. It replaces a test of the whole command, which passed without the fix.
