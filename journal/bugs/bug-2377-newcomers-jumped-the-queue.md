# Bug 2377: newcomers took the places that the queue waited for

The tester of the core had six consoles queue for 20 s at a full edge. Twenty newcomers then got the place with no wait, and three of the six got none.

The waiting list ordered only the answers to probes, and a console's first act is a handshake. A hello is now held to the same list. A console that shakes hands unasked ranks as one that has only just come, and gets no place while as many seniors wait as there are free places. The edge remembers the addresses of the seniors that it has invited.

A field in the hello would have spared that memory, but consoles of 0.7 would then either go on jumping the queue or be refused after their invitation. A console's probes and handshakes leave by one socket, so the address works for both versions.

A free place can now stand empty for a few seconds until a senior's turn comes. The fix also caused [bug 2385](bug-2385-an-install-queued-for-each-download.md). Tests: `a_free_place_goes_to_a_console_that_has_queued_and_not_to_one_that_shakes_hands_unasked` and `core/newcomers-jump-the-queue.py`.
