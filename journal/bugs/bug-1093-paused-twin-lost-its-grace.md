# Bug 1093: a client that paused lost its grace once its twin had finished

**Found by** the author of the fix for [bug 889](bug-889-gateways-grace.md), as what it left.

**How it showed.** Two clients had one address, `User-Agent` and token. One finished, and the other resumed over 15 s later, after the expiry. It got 403.

**Cause.** Bytes that went twice may be one client's retries, so the gateway forgot them after 15 s.

**Fix.** It keeps them, with no grace. A request whose range starts in or just after those bytes is a resume, and brings the grace back. One from the start is a new download, and does not. At first a `HEAD` with a range counted too, as the tester of players showed.

**Cost.** Up to 16 more clients' ranges for each token. A finished client that once retried can read on from its retry during the grace, as any client that had left out a byte could. The grace is the token's, so that token's other clients then have it too.

**Tests.** `a_twin_that_has_paused_gets_its_grace_back_only_by_going_on`, and `a_client_that_pauses_keeps_its_grace_though_its_twin_has_finished`, which was seen to fail without the fix.
