# Bug 1208: images that meet after a cut begin an epoch from before a ban

**Found by** a sweep of the fleet's simulation, in seed 4201134020. It was the only one of 100,000 to fail.

**How it showed.** Two voters were cut apart before epoch 4 began, so nobody used it. Their clones went on to later epochs, and `revoke` returned there. The two were then rolled back with their memory, by about 16 s, and no clock showed it. When the cut ended 6 s later, one began epoch 4, whose key the console could hold.

**Cause.** A quorum's datagrams renew a lease with no read, so that channels flow through an election. The images agreed on their old time, and had seen no stall, so the rule of [bug 1200](bug-1200-old-keys-as-paused-edges-wake.md) did not apply. They had read the later entries from the archive, but those were of their own group, and entries carry no epochs. No epoch was withheld at either image.

The [manual](../../docs/operators/backup.md#limits) says that an image "sends again under the keys that it held". This key had never been used, so the checker does not excuse it, and it was not eased.

**It is no regression.** The script below fails the same way on the code from before the fixes of bugs 1200 to 1207. With two voters, it is a race between their datagrams and the start of a new group.

**What was rejected.** An edge could take no lease from datagrams once the archive has given it entries that its group's value lacks. But a follower that has just lost its leader can be in that state too, so channels would stop in some plain elections.

**Fix.** Each entry's appendix has the fleet's time, and an edge drops its own when a new entry is over 0.5 s ahead of it. A follower in a plain election reads only its past. A leader that has lost the time stamps the end of the last epoch, from which it would resume: epochs that a new era skips are just those that nobody has used.

The plan was to stamp the era too. That adds nothing, since time never goes back between eras, and comparing only within one would have missed the entries of a later era.

An edge also exits when Linux's VMClock device says that its machine was loaded from a snapshot ([Snapshots](../snapshots.md)).

**What is left.** An image that the archive has no later entry for, or that can't reach the archive, has nothing to go by. That is the manual's limit.

**Test.** `no_image_that_was_cut_off_begins_an_epoch_that_a_banned_console_can_open` plays the seed, and `images_that_meet_after_a_cut_begin_no_epoch_from_before_a_ban` is a script with no clones. Both failed without the fix.
The new rule also stopped the edge in `only_the_check_of_its_time_stops_an_edge_that_wakes_cut_off` when that test broke the older rule, so the edge there is now cut off from the archive as well.
