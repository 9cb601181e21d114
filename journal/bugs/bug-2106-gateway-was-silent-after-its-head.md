# Bug 2106: a gateway was silent for 30 s after a response's head

**Found by** the audit, in CI. It had been seen once before, and put down to a wait for a token.

**How it showed.** A request came 4.7 s after its token had expired. It got 200 at once, and then no byte and no error for 30 s.

**Cause.** The fleet's last word on that token was still fresh, so the head went. The first byte was held back for a drip, half a second later, and by then an edge had refused the token. A response whose head has gone waits 30 s for a renewal. That is meant for a client in the middle of a long download, and this one had been given nothing.

**Fix.** A response waits for a renewal only once it has sent a byte. Before that it is cut at once, and the client's next request gets 403. A cache's slice still waits, since a cache cuts its own client off if one fails.

That cause was read, and a script then showed it. But the audit's title was small and stored, so its own failure was more likely [bug 2107](bug-2107-rotten-block-was-found-after-the-head.md), after which the same wait began.

**Test.** `tests/regressions/tokens/gateway-is-silent-after-the-head-for-an-expired-token.py`.
