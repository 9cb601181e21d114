# Bug 850: a removed edge's counts left with it

**Found by** the author of the fix for bug 843.

**How it showed.** After `remove-edge` or `replace-edge`, a title's finished downloads and bytes fell by that edge's share.

**Cause.** `status` and `watch` asked only for the copies of listed edges. Those copies were also only in memory, so a dead edge's counts went once the others had restarted.

**Fix.** They ask for removed edges too. An edge saves its copies of the edges that it does not reach, and asks each other edge for theirs once after it starts. So a new machine gets them too.

**Cost.** A fleet that has ever removed an edge takes one more round trip for each status. A link is still listed only if a running edge has had a console below it.

**Test.** `a_removed_edges_counts_outlast_a_power_cut_and_reach_a_new_disk`. It was seen to fail without the fix.

## What stays open

Neither of these was attempted. Each now has a test in simulated time that is expected to fail.

A report in an edge's last 25 ms can be counted twice or not at all, as bug 843 explains. That can still fail `downloads_are_counted_though_their_edge_dies_just_before_they_finish` on a starved machine. One design would leave running downloads out of the copies, and have the next edge count them whole. But an edge that had only paused would then have to take bytes back, which a counter in Prometheus can't do.

Each edge judges a link's sender by its own consoles alone. To pool them, an edge could ask the others for their counts of the few links that it suspects, which takes two new kinds of item in heartbeats.
