# Bug 134: a second restore advised a key's older, looser settings

The tester of the new record added a lost key again with a title prefix, and restored once more. Additions were ranked by the removals that they name, and none lay between these two, so either could win.

The loss of a key now counts as a removal, which the next addition names. Between additions that really knew nothing of each other, the one with more limits is advised.

Test: `stamps::a_lost_key_is_advised_with_the_settings_that_it_was_given_last`.
