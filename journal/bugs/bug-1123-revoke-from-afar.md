# Bug 1123: `revoke` takes over 15 s from afar

**Found by** an earlier tester of the operator's commands. It is only partly mended.

**How it showed.** At a round trip of 60 ms, the command took 15.4 s.

**Cause.** The wait for the lockout takes up to 14.85 s from the commit. The command made about eight round trips before that, and as many after it to copy the history to the folder.
Those after it broke the manual's promise, which is 15 s from when the fleet has the revocation.

**Fix.** The history is copied during the wait, so only the answer's way back follows it.

**What stays open.** The whole command can still take over 15 s. With 51 commands through a proxy of 60 ms on a busy machine, the slowest took 15.9 s before and 15.7 s after, in one run each.
One handshake and one request already take most of the 0.15 s that is left, so fewer round trips would not do.
A key is committed 0.6 s before any console gets it, and a ban in that time need not wait for it. That would gain about 0.35 s, but the lockout would then rest on clocks as well as on the order of the history, so we did not build it.
Returning sooner would break the other half of the promise: keys last up to 24.6 s from the commit, and must run out within 10 s of the return. So the wait can't be under 14.6 s unless epochs are shorter, and no fixed bound on the whole command can hold at every distance.

**Test.** `revoke_has_nothing_left_to_ask_the_fleet_once_its_lockout_has_begun`, which was seen to fail without the fix. `a_revocation_from_afar_takes_15_s_at_most` is still expected to fail.
