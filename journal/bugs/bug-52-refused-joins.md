# Bug 52: consoles that were refused a channel cancelled every block

The tester of overload and limits found it. Sixty consoles past `max_members` shared 20 Mbit/s. In 40 s the edges sent 85.5 MB, and the consoles kept none.

**Cause.** A console counted as being on unicast only while its last `JoinRefused` ran. Each 2 s it asked again, and for that round trip it cancelled its orders, with the block that was arriving.

**Fix.** A console that is on unicast stays there until a join is granted. The same crowd now keeps 82.3 of 87.9 MB. The rest is proofs, and blocks under way at the end.

Having the edge finish a cancelled block was rejected without a trial: the edge cancels through the same call after it has reset a jammed stream. No cost is known.

**Tests.** `asking_again_for_a_channel_that_was_refused_cancels_no_block`, and the simulation's `thin` trial, which compares the bytes that each console is sent with those that it keeps.
