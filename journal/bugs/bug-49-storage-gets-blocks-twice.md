# Bug 49: an application's storage was opened twice, and got blocks twice

**Found by** the tester of the clients.

**How it showed.** With rows of a previous version and an old version to reuse, the calls were `open open confirm finish`, and 320 of 640 blocks were written twice.

**Cause.** A client could learn of rows only when it started. So once the hash list had shown which old rows count, the whole download started again, and asked the sink afresh what it held. A sink lists only what it has synced.

**Fix.** `Client::have_rows` and `Client::stop_channels` tell the running client, and both restarts are deleted.

**What was rejected.** Carrying the held blocks over the restart, which would still have called `open` twice.

**Cost.** None. A hotfix makes one connection less.

**Tests.** `a_hotfix_over_rows_opens_a_sink_once_and_fetches_what_changed_first`. With the restart put back, it fails with "a block came twice".
