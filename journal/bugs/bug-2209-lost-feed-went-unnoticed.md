# Bug 2209: nothing said that the fleet had lost its feed

**Found** by a tester of 0.7, beside bug 2200.

**How it showed.** After every disk was lost or restored, homes fell back to their pools' links or to older ones. `status` said nothing.

**The cause.** Edges that have all lost an update can't know that it existed.

**The fix.** `network feed` notes its confirmed version in the folder's file `feed-confirmed`. A feed names the versions that it comes from, and `status` warns if no edge's has the noted one. A stream does not replace a note that
the fleet lacks, so the warning stays until the whole feed is sent again.

We first meant to count updates, but a stream that goes on after a restore catches up with any count in seconds. A mark in the history would have needed a new format, and the archive.

**What is left.** Only a folder that has sent a feed, and can be written, shows the loss. A folder that was restored with the edges shows none.

**Tests.** `later_updates_hide_no_loss_and_a_copy_that_returns_makes_it_good`, `a_feed_is_called_lost_only_once_a_leader_has_heard_all_who_may_have_it` and `feed/lost-feed-goes-unnoticed.py`.
