# Bug 1206: `continue-without` lost a ban if an edge had just heard a leader

**Found by** a sweep of the fleet's simulation, in seed 4101122669.

**How it showed.** A ban was in force, and only the folder and the edges that were given up had it. The edges that went on served that console.

**Cause.** An edge that had a leader accepted the folder's entries and dropped them, as it would get them from that leader. But "has a leader" means a heartbeat within 1.5 s. This edge had just woken, and its heartbeats had lain in its socket. A leader that was turned off a moment before would do the same.

**Fix.** The edge drops the entries only after a quorum read that it asked for since. Otherwise it waits until it has no leader, and takes them.

**Cost.** The command can take up to 1.5 s longer.

**Test.** `an_edge_that_has_just_heard_a_leader_still_takes_the_folders_ban` failed before the fix. The seed failed just before that change, and passed with it.
