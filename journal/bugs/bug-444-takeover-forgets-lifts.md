# Bug 444: a restore gives no advice on a ban that a revoked admin had lifted

**Found by** a tester of the operator's tools. It is open.

**How it shows.** After the backup, the owner withdraws a title and ana brings it back. She is later revoked. A restore prints `Withdrew patch again`, and lists nothing to do. Showing her folder with `--record` brings the advice back.

**Cause.** A takeover copies the bans that are in force. The log forgets a ban once it is lifted, so the takeover can't say that the owner's withdrawal is over.

**Why it is open.** No fix was tried. The log would have to keep the mark of every lifted ban. The owner could instead infer lifts from its own record, but that would miss other admins' bans, and a wrong inference would lose a ban.

**Test.** `records::a_withdrawal_that_a_revoked_admin_lifted_is_still_made_again_with_no_advice` asserts the bug.
