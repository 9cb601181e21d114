# Bug 1091: a stranger's revoked token cut short the wait after a bad token

**Found by** the author of the fix for [bug 888](bug-888-strangers-revoked-token.md), as what it left.

**How it showed.** A download whose token's key was removed waits 30 s for another token. It ended at once as revoked if it was given another account's revoked one.

**Cause.** No edge can say whose a bad token is, so the console took the revocation for its own.

**Fix.** It reports the refusal, waits 30 s from the first such token, and then ends as revoked. Further revoked tokens don't prolong that. Reading the tokens' subjects would only have been a guess, since two platforms may share one.

**Cost.** A console that is really revoked, just after its token went bad, ends up to 30 s later. It is told at once, and gets nothing meanwhile.

**Tests.** `revoked_tokens_neither_cut_short_nor_keep_prolonging_the_wait_after_a_bad_one`, which was seen to fail without the fix. `no_earlier_refusal_hides_that_a_fresh_token_is_revoked` asserted the early end, and now asserts the same end after the wait.
