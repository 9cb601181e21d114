# Bug 2379: an idle fleet called itself full after a cut, and so barred the mirror

The tester who checked the record of requests cut the edges' network twice. Between the cuts, half of 24 launchers were told that the edge was full. That bars the mirror, so they took nothing from it in the second outage.

There were two causes. Consoles that had left for the mirror still had sessions, acknowledged nothing and counted as deaf, so the edges took the link for jammed. An edge now counts as deaf only a console that it has heard since it last lost or regained its majority.

A link with no room for a handshake was also answered with `Full`. The existing answer `Congested` would not do, because it invites a handshake, and a crowd behind a jammed link would then send one every few seconds. So a probe now says that its console knows a new answer, which gives a turn as `Full` does and is told to the application as `Congested`. A console of 0.7 still gets `Full`. Such consoles also no longer keep free places from those on other links.

Tests: `consoles_that_left_during_an_outage_jam_no_link`, `a_console_that_its_links_hold_up_keeps_no_place_from_others` and `record/idle-fleet-is-full-after-a-cut-and-bars-the-mirror.py`.
