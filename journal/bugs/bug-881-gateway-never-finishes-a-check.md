# Bug 881: a gateway never finished checking a stored title

**Found by** the tester of connectors, from a lead of the tester of relays.

**How it showed.** After a restart, a title that took 45 s to read got 503 for ever from a client that asked once a minute.

**Cause.** An object was closed 30 s after its last request, even while it was being checked, so each request began the check again.

**Fix.** An object whose check has taken longer than a request waits is no longer closed for being idle. Letting only the check finish would not have done, since a partial title would have been closed straight after it. Its download fetches nothing and hangs up while nobody reads it, and the object still gives way when room or places run out.

**Cost.** Such a title keeps its threads and its descriptors while it is idle.

**Test.** `tests/known-issues/connectors/gateway-never-finishes-checking-a-stored-title.py`.
