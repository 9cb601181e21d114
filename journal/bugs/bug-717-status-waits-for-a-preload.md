# Bug 717: `status --wait` waited for a relay to fetch a preload's index

**Found by** the tester of a studio's season.

**How it showed.** In a fleet with a relay, it exited 1 before and after the release.

**Cause.** The relay's status lacked the rule that no relay may have such an index.

**Fix.** `Catalogue::may_relay` is the one rule, for admission, for a relay's list and for its status.

**Cost.** None.

**Test.** `no_relay_is_awaited_for_the_index_of_a_preload`.
