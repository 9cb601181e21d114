# Bug 60: the portable receiver looked a name up only once

The tester of the console's library found it. A look-up that failed for 3 s left the download waiting for ever.

**Cause.** The schedule of look-ups was in the Linux driver, which the portable calls don't use.

**Fix.** The `Client` has the schedule, and both ask it through `poll_lookup`. Names are looked up at the start, and at pauses of up to 16 s while no edge answers.

**Cost.** The second look-up comes after 2 s, and not after 1 s.

**Test.** `names_are_looked_up_again_ever_less_often_while_no_edge_answers`.
