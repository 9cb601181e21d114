# Bug 58: a full edge dropped tunnels with no refusal

The tester of overload and limits found it. Of 30 homes that block UDP, 16 heard nothing from a fleet that had ten places free.

**Cause.** The edge took exactly as many TCP connections as consoles, and closed any other unanswered. Each console also kept up to three tunnels, which held other edges' places for a minute.

**Fix.** The edge takes 256 more tunnels than consoles, so its usual answer gets through. Past its limits on file descriptors or on one address, it takes a few more only to send `Full` itself.
A console closes any tunnel that carries no connection, and so holds no place while it rests. All 30 now get data or a refusal.

An answer of 503 was rejected, since older consoles take it for a plain failure.

**Cost.** A queued console that blocks UDP makes a TLS handshake each time that it asks, which is every few seconds. The edge's pacing of handshakes bounds that.

**Tests.** `a_few_connections_past_either_limit_are_taken_to_be_refused`, and the seeds of `waits` that limit connections.
