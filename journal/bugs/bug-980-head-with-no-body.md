# Bug 980: a gateway sends a head, and then no byte for over 10 s

**Found by** the audit's drill of the libraries, once it [timed the gateway's answers](bug-981-audit-excused-too-much.md).

**How it showed.** A client that kept reading a stored title of 2 kB got a 200 at once, and then no byte until its connection closed. That took 17.8 s with a token that had just expired, and 10.2 s in the client that gets revoked. Two runs of five showed it.

**Cause.** The fleet's refusal comes between the head and the first chunk. `Names::allow` takes the response for one that has begun, and waits up to 30 s for another token.

**Fix.** The gateway looks at the fleet's word again just before the head, and that one look covers the first chunk too. A refusal by then becomes the response's status. Cutting the response at its deadline would have kept the time, but hidden the 403.

**Cost.** None that we know of.

**Test.** `a_request_whose_token_is_refused_while_it_waits_for_the_disk_gets_no_head_without_bytes`, which was seen to fail without the fix.
