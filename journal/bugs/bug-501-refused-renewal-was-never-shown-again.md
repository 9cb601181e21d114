# Bug 501: A renewal that came before its key was never shown again

A tester of the gateway left it as a lead.

**How it showed.** A gateway's token was renewed in time, with a key that the operator added 5 s later. When the old token expired, the response stalled and was cut, though the renewal was good by then.

**Cause.** A download took `BadToken` for final, but it ends when a key is added.

**Fix.** Once a download has no token left, it shows the newest refused renewal once more. If that fails it shows the ended token again, so that its error still names the first cause. The same run now gives a whole copy.

**Cost.** Two more handshakes, once, for a download whose token ends after a refused renewal.

**Test.** `a_renewal_whose_key_was_not_trusted_is_shown_once_more_when_the_old_token_ends` fails with the fix taken out.

**What the fix broke.** Its tester found that if that renewal is for a revoked identity, the download now ends as revoked, with no wait for another token. That needs all of the old bug's steps and one more, so the fix stays.
It is a known issue, which `a_refused_renewal_of_a_revoked_identity_still_ends_the_download_with_no_wait` shows.

## The same mistake elsewhere, which is still open

A token that an edge has called bad is dropped as soon as a later one is accepted, even for another title. Its titles then get 403 until it is written again, as a tester confirmed on the real programs. The test is `a_titles_token_whose_key_was_not_trusted_is_still_lost_to_that_of_another`.

Three fixes were tried, and a new tester broke each on the real programs.

| The fix | What it broke |
|---|---|
| Keep a bad token that lists its titles | A removed key's token was tried last when its successor expired, so the expiry was reported as a bad token. |
| Also skip it once a later token has been accepted | The false 403 came back, and in cases that had worked. |
| Keep it only if no edge has ever accepted it | It still named the error, and a download that had not begun ended at once, without its 30 s for a renewal. |

A lost download is worse than a token that must be written again, so all three were undone. `the_token_of_a_key_that_was_never_trusted_does_not_hide_the_expiry_of_its_successor` fails with the third in place.
A sound fix needs a download to report its first refusal, and not that of the last token that it tries.
