# Bug 758: a step of the wall clocks stopped a fleet whose archive was down

**Found by** the tester of the known issues.

**How it showed.** Most voters' clocks stepped 15 s ahead during an outage of the archive, and nothing was served until it was back.

**Cause.** A jump of 10 s is also how a machine wakes from an image, so each voter left its group, and no other could start.

**Fix.** The node is now told which clock jumped. A jump of the hardware clock ends an incarnation as before, unless that clock only caught up with the wall clock. A step of the wall clock alone does not, if the edge already knew the archive to be down. An image from any other time has no such knowledge, and so leaves at once.

**What did not work.** The first plan put off every retirement until the archive answered. `members_that_outlast_a_rollback_serve_an_old_history` already shows that this loses bans.

**Cost.** An image that was taken during an outage, on a machine with no hardware clock, now counts as one that no clock gives away. It stops when it reaches the archive or a current edge. A step in the first 4 s of an outage can still end the group.

**Test.** `a_step_of_the_wall_clocks_ends_no_group_while_the_archive_is_down` and `a_hardware_clock_shows_a_pause_unless_it_was_set_from_the_wall_clock`.
