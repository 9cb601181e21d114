# Bug 1100: a download that a rollback stopped was told that its token had expired

**Found by** the tester of branches.

**How it showed.** A player whose token listed only the branch was told that it was not for this title, and then that it had expired.

**Cause.** Every refusal of a token begins the same wait, whose words named only an expiry.

**Fix.** They now say that the token was refused. The refusal before them gives the reason.

**Test.** `a_wait_for_a_token_is_not_called_an_expiry_since_any_refusal_begins_one`. It was written with the fix. The tester's script failed without it.
