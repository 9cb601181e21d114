# Bug 81: the lab called a lockout tested and held that it never saw

**Found by** the tester of crowds and the lab.

**How it showed.** A run that ended 4 s after a revocation, with both consoles still opening every packet, reported a lockout of 4.0 s as `held` and `tested`.

**Cause.** `tested` was true as soon as a revoked console had got any block. That had been added so that a console with only unicast would count, and it is the opposite of evidence.

**Fix.** A lockout is seen if a console's last packet did not open. A console with no channel has no such packet, so it counts if it was refused and then watched for over 30 s.
Watching alone, as the report suggested, is not enough: a console that finishes just after the revocation is watched for a minute and tests nothing.

**Cost.** None.

**Test.** `a_lockout_is_tested_only_if_the_run_saw_it`.
