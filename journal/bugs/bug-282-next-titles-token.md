# Bug 282: The next title's token cut a gateway's response

Found by the third tester of the clients and connectors.

**How it showed.** A launcher had a token for each title. It began one title, wrote the second's token and fetched that. The first response was then cut with 403, though its token had 30 days left.

**Cause.** An accepted token replaces all before it. A download kept its own, but each of the gateway's questions is a new download, and began with none.

**Fix.** The shared `Tokens` keep the last accepted token of each title, for up to 1,024 titles, and a new download begins with its title's. The case passes.

**Cost.** Writing a narrower token to the file does not take away a title that the gateway has served. Its old token's expiry, a revocation or a restart does.

**Test.** `a_titles_next_download_has_its_token_until_that_expires`. It fails if a download begins without its title's token.

## One title's token dropped another's renewal

Found by the tester of the second fixes to the gateway. A title's renewal was still untried when the next title's token was accepted, which replaced it, so its response was cut when its first token expired.
Where tokens serve several titles, an untried one now stays until an edge has judged it, or eight newer ones have come. The cost is that a title which no token allows may take up to eight handshakes to be refused.

The case passes. `one_titles_token_does_not_replace_the_untried_renewal_of_another` fails with the fix taken out.
