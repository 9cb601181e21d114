# Bug 445: `restore` dropped part of an interrupted revocation in silence

**Found by** a tester of the commands. It is partly open.

**How it showed.** An edge missed another admin's `unrevoke`, and was then the only one up. A `revoke` of that console was interrupted. Once the majority was back, `restore` said that every change was in the fleet, and the console was served. 0.3 revoked it.

**Cause.** The command took its place in the log from the stale edge, so the `unrevoke` looked newer, and the log left that console out. It took the command's mark all the same, and `restore` took that for success.

**Fix.** `restore` now names each console of such a command that is not revoked. The first form looked before lost bans were back, and so named those too.
A tester found that. `an_interrupted_revocation_that_is_made_again_is_not_called_given_up` tests it, though only the tester's script was seen to fail.

**What is left.** The operator must run the `revoke` again. The log and the record are the same if the `unrevoke` really did come later, and to make the ban then would undo a confirmed command for one that never was.
No fix of that was tried.

**Tests.** `records::the_record_of_a_revocation_leaves_out_a_console_that_was_let_back_in_meanwhile` has the new line, and was not run without the fix.
`resuming::an_interrupted_revocation_that_a_stale_edge_dated_still_gives_way_to_an_earlier_undo` asserts what is left.
