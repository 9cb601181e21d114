# Bug 69: A gateway's response outlived a ban

Found by the tester of the gateway and tokens.

**How it showed.** A response of a stored title ran to its end after `withdraw`, `reschedule` or `revoke`. A title withdrawn 40 s earlier was served once the line went down.

**Cause.** Only a new request asked the fleet, and an old answer stood in whatever its age. Any progress of a download also renewed the answer for 10 s, though rows come until the last key ends.

**Fix.** `answers.rs` dates each answer from when its hello went out. It is fresh for 10 s and good for 18 s. Each chunk of a response needs a good one, and the check starts the next question when that is due. A ban closes the
connection with what was queued for it. An answer stands in only if it was fresh when the edges fell silent, and only while questions keep finding them so. A download's key keeps its name good until that key ends, and a block for 4 s, so a gateway on channels asks nothing, and is not cut off by a full fleet.

**Not done.** Polling stored names would cost a fleet 10,000 handshakes a second for 100,000 idle gateways. Resetting the connection would also drop what the kernel has queued, but clients then report a network error in place of a short body.

**Cost.** A stored title is no longer served to a request that first comes during an outage. A name that is being read from the store costs a handshake every 10 s.

**Tests.** The unit tests of `answers.rs`, and `a_ban_ends_a_response_of_a_stored_title`.
