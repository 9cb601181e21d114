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

**Tests.** `a_titles_token_or_its_renewal_comes_second_after_any_number_for_other_titles` and `a_renewal_that_one_title_has_used_stays_for_its_other_title`. Both fail if no token's claims are read, as do the tests of the next section.
`a_request_that_ends_while_older_tokens_are_tried_is_told_of_the_token` had asserted the false 403, and now asserts 503. A second reader found it as strict: it fails if the trial is not noted, or if the next connection clears it.

## Only a renewal replaces a token

That fix left two forms. A renewal with no list of titles was pushed out by eight tokens for other titles. And the next tester of clients found that two tokens were enough, if the first one's title had not been asked for yet.

**Cause.** Any token replaced any other, and each fix had added an exception for titles that had been served.

**Fix.** Those exceptions are gone. A token has a *scope*: its header, which names its key, its `iss`, and its `titles`. It replaces or pushes out only tokens whose scope it renews. Up to 1,024 are kept in all.
A title tries the newest token, then those that list it or have the scope that last served it, and then the rest.

**Cost.** A narrower token no longer takes away a title that was never served. A title's first request may try the tokens of every key that lists no titles.
A renewal that has no list and another scope is used only once the old token expires, unless it is the newest.

**Still open.** Tokens of two keys that have the same header, the same `iss` and no `titles` look like renewals of each other. Keeping all such tokens would have every refusal cost a handshake for each past renewal.
`a_token_that_names_no_key_issuer_or_title_is_still_lost_to_those_of_another_key` shows it. `tidecast token` always names its key.

**Tests.** `no_token_is_lost_to_those_for_other_titles_whichever_have_been_used` and `a_renewal_that_lists_no_titles_takes_over_when_a_token_that_did_expires`.
An earlier test had asserted that only eight tokens for other titles are kept. `few_renewals_are_kept_and_only_so_many_tokens_in_all` has the new bounds.

## What the tester of that rule found

Each test fails with its fix taken out.

- **A revoked identity's token hid a good one.** This came with the rule. A title's own token went before a newer one with no list, and its revocation was final. It now is only if no newer token may allow the title. The test is `a_revocation_is_final_only_once_no_newer_token_may_allow_the_title`.
- **A damaged token for eight titles pushed out one of theirs.** Until an edge has accepted it, a token now pushes out only those of its very scope. The test is `a_wider_token_replaces_none_before_an_edge_has_accepted_it`.
- **Sixteen expired tokens were tried before a good older one**, which cut a response. Those that have expired by the console's clock now go last. The test is `tokens_that_seem_to_have_expired_are_tried_after_one_that_does_not`.
