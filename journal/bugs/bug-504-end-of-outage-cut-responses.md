# Bug 504: The end of an outage cut responses that had outlasted it

Found by the tester of clients.

**How it showed.** Clients read 160 stored titles, 100 ms from the fleet. None was cut in 30 s without the line, but 41 were when it returned.

**Cause.** The first sound from an edge ends every old answer at once, as bans need. Each response then had 8 s to get a new one, and questions are put three at a time.

**Fix.** A response that only the gateway's own queue or its trial of tokens holds up waits 30 s, as it does for a renewal. It is given no new bytes meanwhile.

**Cost.** Such a response pauses until its answer comes. If its title was banned in the outage, a slow client has that much longer to take the two chunks that were already queued for it.

**Test.** `a_running_response_waits_longer_for_the_gateways_own_queue_than_for_a_full_fleet` has the rule, and fails without it. No test in CI has a queue that long, but the tester's run now cuts none.
