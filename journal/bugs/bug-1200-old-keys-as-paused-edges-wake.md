# Bug 1200: edges that woke together sent under old keys before they had read the archive

**Found by** a sweep of the fleet's simulation, in seeds 3401103533, 3401112427 and 3401158393 ([bug 1159](bug-1159-seeds-that-the-stricter-checker-fails.md)).

**How it showed.** Most edges of a clone or of an image were paused, with their clocks running. Meanwhile another group began, and `revoke` returned. As they woke, they began an epoch whose key the console could hold.

**Cause.** [Bug 1039](bug-1039-paused-voters-served-as-they-woke.md) made a leader that wakes read the archive before it answers reads. But a lease needs no read: a quorum's datagrams renew it too, so that channels flow through an election. The woken edges agreed on the time, and had a lease again some milliseconds before the archive answered. Two of the three seeds needed no rollback at all.

**Fix.** After a stall of 1.5 s, datagrams renew no lease until the edge has made a quorum read. A read from before the stall no longer ends that state, as it could for a stall of under 2 s.

**Cost.** An edge that stalls sends nothing until it has a leader. If most voters stall, channels return after an election and a read of the archive, and no longer at once.

**Test.** `paused_clones_send_under_no_old_key_as_they_wake` failed before the fix, and also shows the failure with the rule broken. With the changes that redraw seeds left out, each of the three traces was the same up to its breach, and then passed.
