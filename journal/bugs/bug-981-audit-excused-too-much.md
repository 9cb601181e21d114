# Bug 981: the audit excused more than the manual does

**Found by** a review of the checkers.

**Cause.** The drill of the libraries checked no silence in a download that overlapped a ban or an expiry. It recorded no times within the gateway's responses, and banned none of its clients.

**Fix.** Every download's silence is checked. Only named retry times are excused, and the wait from a rightful refusal of a token to the next token. Two new clients read from the gateway through an expiry and a revocation, and every response is checked for lockout, its first byte and its pauses. That found [bug 980](bug-980-head-with-no-body.md).

**Left as it was.** A failed `unrevoke` still ends the check of a ban, since the manual says that a failed call may take effect. Moved votes and a channel's title need more in the lab's record. The audit's README lists all three.
The gateway's lockout after a revocation counts from the confirmation, which is up to 15 s after the commit. Its pauses may last 30 s whenever faults go on, and not only after an outage.

**Tests.** `audit/tests/test_access.py` plants 14 more breaches, and one more void run.
