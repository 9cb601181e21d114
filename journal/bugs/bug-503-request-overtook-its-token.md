# Bug 503: A request overtook its token

Found by the tester of clients. 0.3 has it too.

**How it showed.** A launcher wrote a title's token and asked for the title at once. 11 of 12 such requests got 403.

**Cause.** The gateway read the file only every 400 ms.

**Fix.** Each request for a title waits for a new look at the file, for 0.5 s at most. A new token also ends a kept refusal of a revoked identity, which had lasted a second longer.

**Cost.** One read of the file for each request, or for each group that come together.

**Test.** `a_request_that_follows_its_token_at_once_is_served`. It fails on the old code.

## Tokens in a row

The same tester wrote six titles' tokens 100 ms apart, with no request between them, and four were never read. The file is now read every 25 ms, which costs an idle gateway 40 small reads a second.
No reader can get back what was overwritten, so the manual now names a least gap. This has no test in CI, as one would have to time the gateway.

## A busy gateway ignored SIGTERM

The tester of that fix found that, with a slow token file and steady requests, the loop of looks never let the watch for signals run. It now yields after each look.
`its_caller_has_a_turn_after_each_look_however_many_requests_come` fails without that.
