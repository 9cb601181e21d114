# Bugs 2201 and 2202: a retried or woken update of the feed undid a newer one

**Found** by two testers of 0.7.

**How they showed.** In 2201 a command's leader hung, a second command sent a corrected feed, and the first then sent its table to the next leader. In 2202 a paused leader woke with a stream's old line in its queue, and put that on top of
the newest feed. Every command exited 0, and the older lines stayed in effect.

**The cause.** An update was numbered when its turn came, and carried nothing that said when its command had begun. Nor did a leader look again whether it still led.

**The fix.** A command gets a ticket from the leader before it reads its lines, and its update goes beneath all with later tickets. A leader drops its queue when its term ends, and drops an update whose command has gone.
The same mistake let a slow whole feed undo the lines that a stream had sent meanwhile, with no fault at all. Those lines now stand.

**The cost.** Each update takes one more call. An update is refused if later ones have landed and the leader no longer has their lines, and a stream then names the lines that it skips. A command of 0.7 counts from its arrival.

**Tests.** `a_whole_feed_that_is_sent_again_goes_beneath_all_that_began_later`, `a_leader_that_wakes_with_a_change_in_hand_undoes_nothing` and `a_feed_that_goes_by_arrival_loses_an_update` are in the simulation. The scripts are
`history/retried-feed-undoes-a-newer-one.py` and `record/woken-leader-applies-an-old-change-of-the-feed.py`.
