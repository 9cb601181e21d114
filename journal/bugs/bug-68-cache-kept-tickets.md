# Bug 68: The nginx cache served a revoked console late

Found by the tester of relays and caches, and the tester of field conditions.

**How it showed.** A cache served a revoked ticket 28 s after the revocation if it was paused while the origin's answer was on its way, and for as long as its clock was set back.

**Cause.** The origin gave the ticket's remaining life as `max-age`. nginx counts that by its wall clock, from when it reads the answer.

**Fix.** The origin says `no-store`, which mends deployed configs too. The shipped config keeps no answer, and waits 1 s for one.

**Not done.** The design keyed answers on `$pid`, `$connection` and whole seconds of `$connection_time`. nginx's source shows that the last is monotonic, but that clock stands still while a virtual machine is suspended, the other two repeat after a restart, and it would write a file for each console in each second.

**Cost.** A round trip to the origin for each request of a console. One console with a warm cache and a 100 Mbit/s limit took 97, 93 and 79 Mbit/s with the origin 5, 20 and 50 ms away, against 99, 98 and 96 before. With no delay and a limit of 1 Gbit/s it took 842 against 887. Each is one run of a debug build on busy cores.

**Test.** `a_stock_nginx_carries_blocks_and_serves_no_revoked_console` stops the origin, and expects a ticket that has just passed to fail.

## An answer that is read late

nginx handles ready sockets before timers. So a process that was paused while its origin's yes was on the way could still act on it when it woke, however long after. This was found by reading.

The config now looks at how long the answer took, which nginx counts by its monotonic clock. After 1 s or more the request passes the cache by, so the origin checks the ticket again. That costs nothing otherwise.
A pause between that look and the write can still delay an answer, as it can any bytes that are already in a socket. No check can close that gap.

`a_cache_asks_its_origin_again_after_an_answer_that_it_read_late` lengthens the timeout to stand for the pause. It fails without the config's `proxy_cache_bypass`.
