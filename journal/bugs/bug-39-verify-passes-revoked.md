# Bug 39: `token-key verify` passed a revoked console

The tester of the gateway found that `verify` exited 0 for a token that every edge refused. It checked only the keys and the time. It now also asks the fleet whether the identity is revoked, and judges the time by the fleet's clock.

Test: `records::a_key_in_rotation_can_be_added_again_from_the_advice_alone`.
