# Bug 1207: images whose leaders died in turn served for over 3 s

**Found by** a sweep of the fleet's simulation, in seed 9080205.

**How it showed.** A fleet was rolled back with its memory, and one edge served without a confirmed change for longer than the manual allows.

**Cause.** Only a leader watched the archive's next slot. The first died before it looked. The second renewed its follower's read, and died before its own look was answered. That follower had never been 1.5 s without a leader, so it had not read the archive either.

**Fix.** A follower looks at the next slot once its leader has been silent for 0.6 s. To have each new leader look before it answers would stop downloads whenever a leader is lost while the archive hangs.

**What failed.** That look lets an image fill its copy before the election. In seed 933, messages that were still on their way then gave the images the group's latest value, and they used its epochs by clocks that were 28 s behind. An edge now drops its time if it applies an epoch that could not yet have been proposed by it. `images_that_get_the_groups_later_epochs_do_not_use_them_by_their_old_time` failed without that.

**Cost.** One small request to the archive from each edge when a leader is lost.

**Test.** `images_whose_leaders_die_in_turn_stop_within_3_s` failed before the fix.
