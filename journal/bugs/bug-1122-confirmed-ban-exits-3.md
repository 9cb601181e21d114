# Bug 1122: `revoke` exited 3 for a ban that had long been confirmed

**Found by** the audit's drill of the libraries, in one run whose record was not kept.

**How it showed.** The drill took exit code 3 for a crash. Four more runs did not repeat it, so we aimed its fault: 24 commands began 8 ms apart, and two of three edges were then paused for 6 s.
Of 144 commands, 11 exited 3, each when `status` showed nothing unconfirmed.

**Cause.** A ban that is committed just before the majority goes is answered as in force after 4 s. The command then waited for its lockout, which takes a majority again, and ended with the old answer.

**Fix.** The edge that reports the lockout also says whether the ban is confirmed by then. None of 144 commands now exits 3.

The audit was wrong too, since the manual allows that code while faults go on. It now accepts it only with the words "not yet confirmed", and only until the faults end. It holds such a ban to the whole lockout, where it had checked nothing.
The first drill shares that rule. A second reader found that it then checked nothing of a ban that exited 3, so it too holds such a revocation, withdrawal or postponement to be in force.

**Cost.** None.

**Test.** `a_ban_that_the_archive_takes_during_the_wait_for_its_lockout_ends_as_confirmed`, which needs the fix to compile, and seven planted breaches in `audit/tests/test_access.py` and `test_history.py`.
