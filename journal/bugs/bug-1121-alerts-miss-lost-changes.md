# Bug 1121: no alert fired for a fleet that had lost changes

**Found by** a review of what the fixes to status had left.

**How it showed.** The edges and the archive were rolled back together. `status` said so and exited 1, while every metric was as before.

**Cause.** No edge can tell that by itself. It takes a witness, and the only one was the fleet's folder.

**Fix.** The one function that compares the folder's history with the fleet's now tells the edges of a loss, so `status`, `watch` and every change raise `tidecast_lost_changes`.
That would still wait for somebody to run a command, so Prometheus is a witness too: `tidecast_confirmed_changes` never falls within one archive's history. `TidecastChangesLost` fires on either.
The number of the last entry would not have done, since each cold start adds entries, which can hide a lost change.

**Cost.** The manual had said that `watch` can change nothing. It then set this one gauge on the edges, until [bug 1280](bug-1280-watch-changed-the-edges.md).
Prometheus notices only a fall within 7 days that new changes have not made up for. An old copy of the folder that has changes which were given up raises the alert too, for a day, as it makes `status` fail.

**Test.** `the_folder_shows_and_mends_a_rollback_of_the_archive_together_with_every_edge` reads both metrics, which did not exist, and `packaging/tests/alerts.yml` fires the rule both ways.
