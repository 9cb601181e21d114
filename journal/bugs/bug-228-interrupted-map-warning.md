# Bug 228: the warning of an interrupted `network set` outlasted its repeat

**Found by** the tester of the operator's tools.

**How it showed.** A `network set` that dropped a relay was interrupted after it had taken effect. `status` still warned after it was run again.

**Cause.** The repeat dropped no relay, so it did not settle that part of the intent.

**Fix.** A new map settles what an older intent says of any relay.

**Test.** `records::an_interrupted_map_that_dropped_a_relay_can_be_set_again`.
