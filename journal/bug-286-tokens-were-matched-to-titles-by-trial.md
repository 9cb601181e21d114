# Bug 286: A gateway found each title's token by trial

Found by the tester of the third fixes to the gateway. The first form came with the fixes of [bug 282](bug-282-next-titles-token.md), and was never released.

**How it showed.** A title with a good token got 403 in three ways.

1. Eight other titles' tokens had been written, in a home that blocks UDP, 200 ms from the fleet. The request timed out while they were tried.
2. A renewal for a game and its patch was used for the patch, and was dropped when another game's token was accepted.
3. Nine titles' tokens were renewed in a row, and the ninth pushed out the first.

**Cause.** The console did not know which token was for which title. Also, a request that timed out was given the last token's refusal as if that were final.

**Fix.** The console reads each token's `titles` claim. A download skips those that leave out its title, except for the newest, so that the application still hears of a wrong one.
A renewal for a title that has been served is not replaced by a token that leaves that title out. If it names the title, it does not count among the eight. A request that times out while tokens are tried gets 503.

**Cost.** A request that no token allows can get 503 before it gets 403, if many tokens must be tried on a slow line.

**Not done.** Tokens with no plain list of titles, such as those that only their key's prefix limits, are still found by trial, and count among the eight. `a_renewal_that_lists_no_titles_is_still_pushed_out_by_tokens_for_others` shows it.

**Tests.** `a_titles_token_or_its_renewal_comes_second_after_any_number_for_other_titles` and `a_renewal_that_one_title_has_used_stays_for_its_other_title`. They were not run on the old code, where the tester's three cases failed.
`a_request_that_ends_while_older_tokens_are_tried_is_told_of_the_token` had asserted the false 403, and now asserts 503.
