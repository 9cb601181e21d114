# Bug 2324: a full fleet raised no alert

**Found by** a tester. Three full edges turned 25 consoles of 32 away, with no alert, warning or concern.

**Cause.** The rule read only refused joins and refusals before the handshake. A full edge refuses a newcomer once with a reason, and then only answers its probes, which were counted nowhere. The rule's own test fed it made-up series, so it passed.

**Fix.** An edge exports the length of its waiting list as `tidecast_queued`. The rule reads that, and the refusals with the reason `Overloaded`. `status` warns of each edge's queue, and so `watch` does. A console that finds no room asks every edge, so the queues are not added up: 25 consoles made queues of 18, 14 and 18.

A reason's series used to begin with its first refusal, so a rate missed the first burst. The test of the package found that, as a fresh edge lacked a series that the new rule names. The reasons that rules read now begin at 0.

**Tests.** `operator/full-fleet-raises-no-alert.py`, and `the_operator_is_warned_of_the_edges_at_which_consoles_queue`.
