# Bug 980: a gateway sends a head, and then no byte for over 10 s

**Found by** the audit's drill of the libraries, once it [timed the gateway's answers](bug-981-audit-excused-too-much.md).

**How it showed.** A client that kept reading a stored title of 2 kB got a 200 at once, and then no byte until its connection closed. That took 17.8 s with a token that had just expired, and 10.2 s in the client that gets revoked. Two runs of five showed it.

**Cause,** which was only read. The fleet's refusal comes between the head and the first chunk. `Names::allow` takes the response for one that has begun, and waits up to 30 s for another token.

**Fix.** It is open, and none was tried. Until its first chunk, `Writer::room` could wait only as long as the request's deadline allows.

**Test.** `audit/run BINARY sdk-3` shows it by chance, so that drill can't be in CI until this is mended.
