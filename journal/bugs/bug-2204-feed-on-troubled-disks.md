# Bugs 2204 to 2208: the feed on hanging, full and new disks

Testers of 0.7 found these. Each has a script of the name that is given, and the [new design](../feed-by-terms.md) mends them together.

| Bug | How it showed | Cause | Fix | Test without a clock |
|---|---|---|---|---|
| 2204, `feed-hangs-on-the-leaders-disk` | A stream stopped while the leader's disk hung, though the fleet served. | The leader held a lock while it waited for its own disk. | It offers an update from memory, and its disk counts as one voter's. | `a_leaders_hanging_disk_stops_no_change` |
| 2205, `feed-fails-while-a-removal-waits` | Every update failed while the leader's removal waited for the archive. | Edges refused the questions of one that was removed, though it still led. | They talk to every edge until it has left. | `a_leader_whose_removal_waits_for_the_archive_takes_changes` |
| 2206, `feed-that-no-disk-took-is-served-until-a-restart` | The command blamed a missing majority, and every edge served by the failed feed until it restarted. | An edge served by whatever it held, and nothing took a failed update back. | An edge serves by what it has stored or knows to be confirmed. The leader takes a failed update back, and names each edge's cause. A large file is not begun unless the disk has room. | `a_feed_that_most_disks_refuse_is_neither_served_nor_read` |
| 2207, `feed-that-fitted-is-refused-the-next-night` | Under a limit on memory, a feed was taken once and refused the second time. | The check asked for twice a table's size, and for a copy of the whole feed with every change. | It asks for what is needed, and takes a larger feed only if that could also be replaced. | `a_feed_that_was_taken_leaves_room_for_itself_again_and_for_small_changes` |
| 2208, `find-answers-from-an-edge-that-lacks-the-feed` | `network find` named the pool's link while an edge started with a new disk. | An edge answered from its own copy. | It makes a quorum read, asks the leader which version is confirmed, and answers only by that. | Every read in the simulation is checked. |

**The cost.** With one hanging disk, each update's command waits about 2 s for that edge before it names it. `network find` now needs a leader that has found the feed.
