# Bug 2020: a revoked player's pass got another player's token refused

**Found by** a tester of passes.

**How it showed.** A download's token expired, its player was revoked, and another player's good token was given. The download ended as `Revoked`, in a calm fleet. In 0.6 it went on.

**Cause.** The console showed the new token by its old pass. The edge refused the pass before it looked at the token, and the console takes any refusal of that errand to be of the token that it showed.

**What was rejected.** The console could blame the pass's token instead. But a revoked player with a fresh token would then hear of the ban only on a connection, for which a full fleet has no room.

**Fix.** The edge judges the token. A good one of another identity gets no verdict, whether or not the pass is revoked, and goes in a hello.

**Cost.** A revoked holder can have one signature a second checked, as any holder can, until its pass ends.

**Test.** `a_revoked_holder_is_refused_with_its_own_token_and_not_with_another_players`.
