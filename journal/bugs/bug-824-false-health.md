# Bug 824: `status` and `watch` called a fleet well that could serve nobody

**Found by** the tester of upgrades and of what an operator reads.

**How it showed.** `status` said that the fleet can serve with only voters left, and 30 s into an outage. A studio's page was green with no quorum. `watch` missed a title whose every download failed, once 20 others were busier.

**Cause.** Voting counted as serving. Reports were printed after a wait that had just failed. Studios had a path of their own, which took any answer for health. Concerns came from the titles that were shown.

**Fix.** Studios now get the same report with all but the edge's health left out, so one function judges for everybody. An edge that names no health is unknown, which is not well. Serving takes an edge that admits consoles. `status` gives the history 5 s, and asks again if its reports are over a second old. Every title can raise a concern.

**Cost.** A new studio's `status` fails against edges of 0.5.

**Test.** `a_majority_that_only_votes_can_serve_nobody`, `a_studio_is_told_of_a_lost_title_and_of_an_outage` and `trouble_with_the_least_busy_title_is_a_concern`. The old reports were shown only by the tester's script, which cuts a network.
