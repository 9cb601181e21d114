# Bug 72: The gateway answered 504 after an outage had ended

Found by the tester of the gateway and tokens.

**How it showed.** After 15 s with the line down, a range that was not stored got 504 for as long as the client retried.

**Cause.** A request was refused for the download's last hindrance before it had stated any want. The download had gone to sleep, so it never dialled, and each refused request kept it from being closed.

**Fix.** A request states its want and waits for its first byte. The hindrance only names the cause if none comes, and a connection clears it.

**Cost.** In an outage the 504 takes up to 9 s.

**Test.** `a_request_after_an_outage_is_not_refused_for_it`.

## A lead that did not hold

A download's word that it waits for its turn clears its hindrance, which might have hidden an outage. But a download repeats that only while it has no connection and is making none, so its last hindrance is stale.
With seven titles downloading and the line cut, all 14 requests got 504, the status page named the outage for each title, and all were served once the line was back. A full fleet was not tried with so many.
