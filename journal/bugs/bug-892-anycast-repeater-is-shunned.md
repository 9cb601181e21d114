# Bug 892: a console gave up an anycast repeater for good

**Found by** the tester of connectors.

**How it showed.** After the route moved to a second repeater, the console took the rest of its title by unicast.

**Cause.** Its leaves went to the second repeater, while the first sent on for 12 s. That looks like a repeater that ignores leaves, and such an address was never tried again.

**Fix.** An address that has been in use has acted on a leave before. It is probed afresh once its flows have run out, and must show again that it acts on leaves. One that fails a probe is still shunned for good.

**Cost.** The console still uses unicast until the old flows have been quiet for 5 s.

**Tests.** `a_repeater_in_use_that_stops_hearing_leaves_is_taken_again_once_its_flows_have_run_out` and `console-shuns-an-anycast-repeater-for-good.py`, which failed in CI before.
