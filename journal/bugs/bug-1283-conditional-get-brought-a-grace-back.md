# Bug 1283: a request that got no bytes brought a finished client's grace back

**Found by** the tester of players' programs. It is the rest of [bug 1093](bug-1093-paused-twin-lost-its-grace.md).

**How it showed.** After a token had expired, a `GET` with a range was answered 304. Another client then got the whole title on that token, where it had had 403.

**Cause.** A request counted as a resume by its `Range` header alone, since the title's length and tag were not yet known. Leaving out `HEAD` had mended one case of that.

**Fix.** An access remembers the layout of the title that was read by it. So the one function that selects a response's bytes also says whether a request goes on from earlier ones.

**Cost.** None was found.

**Test.** `a_client_that_pauses_keeps_its_grace_though_its_twin_has_finished` now also sends three conditions that give no range. It was seen to fail without the fix, and the tester's script passes.
