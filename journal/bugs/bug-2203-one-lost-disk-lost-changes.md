# Bug 2203: one lost disk lost changes of the feed

**Found** by a tester of 0.7. The known issue that changes are lost with most edges' disks had the same cause.

**How it showed.** Two edges of three confirmed a change. After a power cut one of them came back empty, and the other booted last. One more change was sent meanwhile, and the first was then erased from the disk that still had it.

**The cause.** The empty disk counted toward the majority from which the leader took the latest feed, and whatever was built on that outranked the absent edge's copy.

**The fix.** An edge vouches for its copy only once it has been level with a leader. A leader that has not heard every edge keeps later changes apart, and makes them again on any later feed that turns up.
So a change now outlasts the loss of every disk but one that has it, and also a disk that was rolled back. `status --wait` and `drain` now see an edge that lacks only changes.

A power cut between the writes of an edge's two files could also take its disk back to an earlier feed. A start now finishes such a write.

**What can't be fixed.** The feed needs no archive, so a change that was on no disk but the lost ones exists nowhere. It must be sent again.

**The cost.** While an edge that may have a later feed is down, and too few others vouch, `network find` fails and `status` warns.

**Tests.** In the simulation they are `changes_go_on_after_a_lost_disk_and_an_absent_edge_brings_back_what_only_it_has`, `one_disk_of_five_is_enough_to_keep_every_change` and those beside them.
The files have `a_power_cut_between_any_two_renames_leaves_the_old_feed_or_the_new`. The script is `history/one-lost-disk-loses-changes-of-the-feed.py`.
