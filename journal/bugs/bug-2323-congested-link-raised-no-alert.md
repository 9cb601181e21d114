# Bug 2323: a congested link raised no alert

**Found by** a tester, who cut a link from 100 to 10 Mbit/s under twelve homes. Each fell from 35 to 7.5 Mbit/s, but SLOWED stayed at 0 or 1, no alert fired, and `watch` had no concern. It had worked in 0.6.

**Cause.** A console was slowed if it had under half of its best rate and of the layers that were open to it. Since 0.7, the edges find a link's room and close the layers that don't fit. So the open layers fell with the console's rate, and the better the edges coped, the less they said.

**Fix.** The measure is now what the map's rates would open. For each tight link of a console, that is what the link has open, times its rate in the map over its room. A link that is as narrow as the map says still slows nobody. In the same case, SLOWED is now 12 in every sample.

We did not alert on the room alone. A map may give a link a nominal rate far above what it carries, and a cut there harms nobody while every home has its line's rate.

**What is left.** A console that has never seen a better rate is not slowed, so a link that was congested before its consoles came shows only in ROOM.

**Tests.** `homes_that_take_all_that_a_congested_link_leaves_open_are_slowed`, and `operator/congested-link-raises-no-alert.py`, which evaluates the shipped rules on the edges' pages.
