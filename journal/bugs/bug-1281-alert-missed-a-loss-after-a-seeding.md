# Bug 1281: after a seeding, Prometheus could not see a loss

**Found by** the tester of operators' tools.

**How it showed.** A lost archive was seeded while the fleet ran. A later restore of the edges, the archive and the folder lost a withdrawal, and `TidecastChangesLost` did not fire.

**Cause.** The alert compares `tidecast_confirmed_changes` under one label. That label named the archive of the last cold start, so the restore's own start changed it.

**Fix.** The label names only the latest archive. An edge gives the series once it has found its own history there.
Without that wait, it would give the count of a history that a seeding has given up under the new label, and the alert would then fire for a week.

A second reader showed that a restore which undoes the seeding too was still missed, since it goes back to the old label. The alert now also fires if both the count and the new gauge `tidecast_archive_generation` have fallen.

**Cost.** After a seeding or its own restart, an edge can leave the series out for about 10 s, or for as long as it can't read the new archive.

**Test.** `a_cold_start_after_a_seeding_keeps_the_series_that_would_show_a_loss`, which was seen to fail with the old label. The tester's script passes. `packaging/tests/alerts.yml` has the second case, and fails with the old rule. The wait was reasoned, and has no test of its own.
