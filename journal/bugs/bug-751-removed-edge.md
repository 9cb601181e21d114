# Bug 751: a removed edge started a second history

**Found by** the tester of the known issues.

**How it showed.** A disk with the archive and a removed edge's `data_dir` was restored. That edge served a revoked console, and all three present voters stopped, though they were in reach.

**Cause.** The fleet answered a removed edge with silence, which it took for absence.

**Fix.** Edges answer its `Hello`, and give it the entries up to its removal and no later one. It syncs those, and so never votes again. Its config may name none of them, so they also call it, but only while they have no leader or their archive is down or being filled again. The connection is kept apart from the mesh, so its clocks, datagrams and streams count for nothing.

**Cost.** While the archive is down, each edge dials the last address of each removed edge every 2 s.

**Test.** `a_removed_edge_that_is_restored_with_the_archive_is_told_and_founds_nothing`, which sees the breach with the rule broken, and `a_removed_edge_gets_no_entry_from_after_its_removal`. The seeds draw this fault again.
