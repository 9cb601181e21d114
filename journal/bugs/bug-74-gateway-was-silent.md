# Bug 74: A busy gateway was silent where a 503 is promised

Found by the tester of the gateway and tokens. The silence after a restart, while a large title is checked, was already in the journal.

**How it showed.** Of 40 titles on 20 Mbit/s, 30 responses had no byte for up to 34 s. The 1,025th client got no answer.

**Cause.** The head went out before there was a byte to follow it, and the accept loop stopped at the limit.

**Fix.** The head waits for the first byte. After 9 s the request gets 503, and the byte stays wanted, so a block that takes longer than any one request still comes. Drips shrink when their next block is late, and so last over a minute. Up to 1,024 further connections are told that the gateway is full.

**A first try.** With only that, the case passed, but most of the 40 requests got 503, since the title that has the line lends the others little. So while requests for six titles wait for a first byte, those bytes get the whole line. Then all but two had a byte within 8 s, and the rest got 503.

**Memory.** A response now reads a chunk only once there is room for it. For 900 stalled clients the gateway takes 510 MB, against 741 MB before (bug 91).

**Cost.** A client that does not retry fails where it used to wait in silence.

**Tests.** `a_first_block_that_is_too_slow_for_one_request_is_there_for_a_later_one`, `a_full_gateway_says_so` and `sixty_titles_at_once_are_all_served`.

## A token that is not valid yet

A request still waited up to 60 s in silence for an early token, because each refusal began its wait again. With a token that was 20 s early, the first answer took 19.4 s.
That wait now ends after 8 s like any other, and the same client got 503 twice and then the title. The cost is that a client which does not retry fails if its login service is over 8 s ahead.

`an_early_token_is_waited_for_and_a_damaged_one_does_not_displace_a_good_one` had demanded a silence of 12 s. It now expects 503 for a token that is 50 s early, and the title for one that is 5 s early. It fails on the old code.
