# Bug 894: a gateway dropped a title's token after eight more were written

**Found by** checking the gateway against the rule that a good token is never lost. It was the price of [not reading claims](../whose-token.md).

**How it showed.** A launcher wrote ten titles' tokens to `--token-file`, and then got 403 for the first title.

**Cause.** A new title starts with the file's last eight tokens, since each may cost an edge a handshake.

**Fix.** The gateway also keeps the last token that named each title, and tries it after the others at that title's next request. A claim can thus only add a token, and never drops one.

**Cost.** At most one more handshake, and the tokens of up to 4,096 titles in memory.

**What is left.** A token that is overwritten within 25 ms is never read. A renewal for an idle title is still lost behind eight later tokens, if the old one is accepted again at the next request.

**Test.** `a_titles_token_outlasts_any_number_that_are_written_before_it_is_asked_for`, which was seen to fail without the fix.
