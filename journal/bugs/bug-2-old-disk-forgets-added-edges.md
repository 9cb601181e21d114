# Bug 2: an old disk went on alone in a fleet that had grown

**Found by** the tester of the core.

**How it showed.** A fleet of one was backed up and grew to three. The first edge came back with that backup before the others, served a withdrawn title, and never caught up.

**Cause.** The survey counted as absent only the voters of the newest log that answered, and that log had one voter. So the survey was certain and set no fence. A lone voter also wins its election
without a call, and the gate checks only calls.

**Fix.** Unless enough edges remember, edges in the config that the log has never had are absent too, and only the operator can give them up. So are edges that the log lists as joining,
if the edge can't vouch for its disk. Edges that were removed don't count, or an outdated `edge.toml` would block every restart. A lone voter first takes its fence as a vote, and does not campaign while another edge has a newer log.

If the edge's config is as old as its disk, it can't know of the others. That became [bug 201](bug-201-old-disk-with-old-config.md).

**Cost.** After a whole restart, an edge whose config lists an edge that was never added waits for it, or for `continue-without`.

**Tests.** `an_old_disk_waits_for_the_edges_that_were_added_since` and `a_configured_edge_that_the_log_never_had_is_waited_for`.
