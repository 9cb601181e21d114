# Bug 830: a killed `init` left a fleet without its settings

**Found by** the tester who followed up leads.

**How it showed.** Of 60 kills, 59 left a folder in which `init` was refused. Seven of those passed `check` without `--port-rate` or `--profile-edges`.

**Cause.** `fleet.toml` was written before entry 1 and before those settings.

**Fix.** The manifest has another name until everything is done, and marks the folder as a draft that the next `init` may replace. Renaming the whole folder would not do, since it may exist, hold other files or be a mount. A server's folder is renamed whole, which also lets a killed `migrate` finish.

**Cost.** A killed `init` may leave one unused entry in a shared archive.

**Test.** `an_init_that_is_killed_at_any_sync_leaves_no_fleet_and_can_be_run_again` and `a_migration_that_is_killed_at_any_sync_is_finished_by_the_next`.
