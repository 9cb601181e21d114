# Bug 285: A ban missed what a gateway had queued for a slow client

Found by the tester of the second fixes to the gateway.

**How it showed.** A client read a stored title of 500 KiB at 6 kB/s. After `withdraw`, 348 kB came later than the lockout, and the title ended whole.

**Cause.** A ban was looked for only before each new chunk, and two can be queued. Reading showed a second way. A slow client can seem to have stopped, since those chunks keep refilling its socket, and the fleet was not asked about a stopped client's title.

**Fix.** Every open response looks for a ban until its last byte is in the socket. A fall in a client's unread bytes counts as reading. The case then had no byte after the lockout.

**Cost.** A title whose clients have all stopped costs a question every 10 s, until they are cut off after 5 minutes.

**Tests.** `a_ban_ends_a_response_whose_client_is_far_behind` and `a_slow_client_is_not_stalled_while_a_queued_chunk_refills_its_socket`. The first fails on the old code, and the second was not run there. The end of a response was checked only by the case.
