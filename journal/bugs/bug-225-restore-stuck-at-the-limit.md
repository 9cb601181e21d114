# Bug 225: a restore could not be finished past the limit on revocations

**Found by** the tester of the operator's tools.

**How it showed.** A backup had 530,000 revocations, which were then undone, and as many others were made. `restore` failed at the limit before it had made a later withdrawal, and so did the `unrevoke` that would have made room.

**Cause.** A restore makes bans and leaves lifts to the operator, so it can need more room than the fleet ever did.

**Fix.** A restore is not held to the limit. The cost is the memory for those revocations, and `revoke` fails until the operator has followed the advice to undo the old ones.

**Test.** `stamps::a_restore_makes_lost_revocations_past_the_limit`. It fails without the fix, as the tester's script did.
