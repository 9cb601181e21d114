# Bug 703: `branch back` asked to be run again, and then went back twice

**Found by** the tester of the core, the tester who recorded fleets under faults and the tester of a studio's season.

**How it showed.** It exited 3 in an outage of the archive, and said to run it again. Once the archive was back, that took players from 1.2 to 1.0.

**Cause.** It is the one relative command, and got the advice that is meant for absolute ones.

**Fix.** Whenever its outcome is open, it prints the exact `branch set`. The state notes each branch's last rollback. While that is unconfirmed, another `branch back` waits 4 s. If the first is confirmed by then, the second is refused, and otherwise it sends the same move again.

**What else was weighed.** At first the repeat only printed the advice and exited 3. That claimed a change which the fleet did not have, when two engineers' commands overlapped, and it left a scheduled move in place.

**Cost.** Going back two builds during an outage takes a `branch set`.

**Test.** `a_rollback_in_an_outage_goes_back_once_whatever_follows_it`, which fails with 0.5.
