# Bug 2279: a retry at the mirror repeated the try that had failed

**Found by** three testers, in eleven scripts that turned out to share a cause.

**The cause.** Any failure ended the whole attempt. The next began from the last whole span, on the same connection, with the same run of requests, and three different measures judged a stall.

**The fix.** `mirror/retries.rs` repeats only the request that failed on its way, from the byte at which it stopped. Failed requests take turns to pause, so six of them ask a dead server no more often than one attempt did. An answer of the mirror's own, such as 403 or wrong bytes, still ends the attempt. The two have separate counts of failures, since a mirror that sends wrong bytes would otherwise reset the pause with each request.

| What happened | What differs now |
|---|---|
| Under a cap, a 503 for every tenth request kept a span from ever becoming whole | The span is kept |
| A limit of ten requests a second failed the three that follow a 404, in every attempt | Each is repeated alone, up to three times |
| An answer that brought a byte every 4 s was reported as silent, and never given up | A request has stalled if it brings under 4 KiB within its patience, which is also the measure of the report |
| An install stayed with a server that answered 503 after its name had moved | Every fourth failure in a row drops the connections. Dropping them at each would add a handshake to every request of an overloaded server |
| A cache's copy of a front page was never asked past, and one wrong byte sent all the rest of a game past the cache | `no-cache` goes with just the files that came wrong. A missing branch file is spared, as a crowd may be waiting for it |
| A page with no length was taken for a withdrawn patch's first bytes | A body with no length must end where its file does |
| A server that widens ranges had one slice asked for without end | The bytes before the range no longer count as what is left of it. With only that, 400 kB took 70 s at 200 kbit/s, so the next request also asks for as much more as the server wasted |
| A long hash list gave no event, and `get` timed out | Its bytes count as they come and outlast a pause, and the launcher hears `SlowLink`. We did not send progress, since applications take the first progress for what was on the disk |

**What is left.** This is not yet a state machine that a seed can replay. `installs-outlast-a-mix-of-faults.py` draws eleven kinds of fault from a seed, also behind a caching nginx, and passed on six seeds. It passed on the one seed that we tried without these fixes too, so it only guards against new faults.

**The tests** are those scripts, in the folders `mirror`, `specs` and `field` of `tests/regressions`.
