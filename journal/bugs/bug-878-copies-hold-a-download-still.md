# Bug 878: copies of old packets held a download still

**Found by** the tester of connectors, from a lead of the tester of repeaters.

**How it showed.** A faulty repeater passed one new packet of each layer every 9 s, and copies in place of the rest. The download went from 8% to 15% in a minute, and never fell back.

**Cause.** Any packet that opened ended its channel's silence, before it was found to be a copy.

**Fix.** Only a packet with a new number does. The download then ended 33 s after the fault began, as it does when the same packets are only dropped. Copies can still pass the probe of a route, which costs a trial of that route.

**Cost.** None was found.

**Test.** `tests/known-issues/connectors/copied-packets-hold-a-download-still.py`.
