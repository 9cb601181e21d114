# Bug 1125: two sites that could not reach each other both sent a channel

**Found by** the author of the fix for [bug 762](bug-762-edge-that-only-votes.md), on an overloaded machine.

**How it showed.** In simulated time, one of the two edges stuttered for 10 s. Both then sent the same channels for 26 s, and still did when the test ended.

**Cause.** Nobody vouches for an impaired edge, so the other took its channels. Neither heard the other's claims, so the first took them again when it recovered, and nothing ended the overlap. It was worse than the seconds that had been seen.

**Fix.** An edge that hears both repeats each one's claims in its heartbeats. The usual rules then leave one sender. Vouching for impaired edges was rejected, as the other would never hear that a channel had been released to it.

**Cost.** One more item for each channel of the two, from one edge, while the path is broken. That edge must run 0.6.

**Test.** `two_sites_that_stutter_and_cannot_reach_each_other_soon_send_each_channel_once`. It was seen to fail without the fix.
