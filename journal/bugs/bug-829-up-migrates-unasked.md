# Bug 829: `up` migrated an old backup without being asked

**Found by** the tester of the known limits.

**How it showed.** A folder from before the upgrade was restored. `up` began a second history beside it, and served a console that had been revoked since.

**Cause.** An old folder beside an empty archive looks exactly like a first migration.

**Fix.** Only the operator can tell the two apart, so `up` migrates only with `--archive`. `migrate` also refuses an old `fleet.toml` that was copied over a folder whose history has gone on.

**Cost.** One more command in an upgrade.

**Test.** `up_does_not_migrate_a_folder_unasked`.
