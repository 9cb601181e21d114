# Bug 114: the limit on messages had three gaps

**Found by** the tester of the clients and connectors, with a console written on another QUIC library.

**How it showed.** 200,000 messages at once drew no `Misbehaved` from a console that waited for a release, from one that had said no hello, or when they were of an unknown kind.

**Cause.** The limit was kept by an admitted session, and again by a relay's table. Other states returned before it, and the decoder skipped unknown kinds before anything counted them.

**Fix.** The connection counts whatever the decoder takes off, and the shard asks it once after each read. Both older copies of the limit are gone.

The same tester saw that a token of over 8 KiB gets `BadToken`, where the manual said `Misbehaved`. The code means that, as it lets the application give another token, so the manual changed.

**Cost.** Twenty bytes for each connection, of which an admitted one had sixteen already.

**Tests.** `messages_of_every_kind_count_towards_a_flood` fails if unknown kinds are not counted. It could not show the other two gaps, so
`a_flood_is_refused_before_a_hello_and_during_the_wait_for_a_release` was added, which fails if the shard does not ask.
