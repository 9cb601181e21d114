# Bug 117: with two clocks in dispute, a download outlived its token

**Found by** the tester of the core.

**How it showed.** Two edges were running, and one clock was set back an hour during a download. The console went on getting keys, and finished 50 s after its token expired.

**Cause.** Tokens are meant to expire by the later of two clocks. That was done by taking the gap off the token's expiry once, at admission, and then comparing with the earlier clock. A gap that opened later
was missed, and one that closed left the expiry too early.

**Fix.** Sessions get both bounds as a `TimeOfDay` at every check, and keep the token's true expiry.

**Cost.** None.

**Test.** `a_token_that_has_expired_by_one_clock_of_two_gets_nothing_but_is_not_refused_for_good`. It fails if a running session goes by the earlier clock alone.
