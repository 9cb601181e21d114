# Bug 265: a waiting console missed an edge that died before it answered

A sweep of the simulation's `waits` found it in seed 9100252.

**Cause.** A console that waits for an unknown title checks on its edge every 25 s. This edge acknowledged the check, and died before its next sweep would have answered. Nothing was left unacknowledged, so the console sat out its whole 10 s.

**Fix.** It checks again 2 to 4 s later if no answer has come, as it already did after a release time.

**Cost.** None while edges answer.

**Tests.** That seed, which failed before the fix, and `a_check_on_an_unknown_title_is_soon_repeated_if_no_answer_comes`. It was not run on the real programs.
