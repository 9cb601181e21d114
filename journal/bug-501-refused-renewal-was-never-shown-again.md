# Bug 501: A renewal that came before its key was never shown again

A tester of the gateway left it as a lead.

**How it showed.** A gateway's token was renewed in time, with a key that the operator added 5 s later. When the old token expired, the response stalled and was cut, though the renewal was good by then.

**Cause.** A download took `BadToken` for final, but it ends when a key is added.

**Fix.** Once a download has no token left, it shows the newest refused renewal once more. If that fails it shows the ended token again, so that its error still names the first cause. The same run now gives a whole copy.

**The same mistake elsewhere.** A token that an edge had called bad was dropped as soon as another title's was accepted. It now stays if it lists its titles. That was read, and not shown on the real programs.
One with no list still goes, since the tokens of every removed key would otherwise be tried before each 403.

**Cost.** Two more handshakes, once, for a download whose token ends after a refused renewal.

**Tests.** `a_renewal_whose_key_was_not_trusted_is_shown_once_more_when_the_old_token_ends` and `a_titles_token_whose_key_was_not_trusted_is_not_lost_to_that_of_another`. Each fails with its fix taken out.

**On the way.** The tester of that fix found that a removed key's token, now kept, was tried last when its successor expired. So the expiry was reported as a bad token.
Skipping it once a later token had been accepted brought the false 403 back. So a bad token now stays only if no edge has ever accepted it. The test is `the_token_of_a_removed_key_does_not_hide_the_expiry_of_its_successor`.

**Still open.** A token whose key is never added is still tried last, and then names the error. `the_token_of_a_key_that_was_never_trusted_still_hides_the_expiry_of_its_successor` shows it.
