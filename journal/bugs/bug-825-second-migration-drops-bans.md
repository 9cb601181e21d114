# Bug 825: a second try at an upgrade dropped bans, and exited 0

**Found by** the tester of upgrades.

**How it showed.** An operator migrated, took the way back, revoked a console, and tried again. `migrate` said that the newer folder needed no migration, and the upgraded fleet served that console.

**Cause.** A folder that named an archive was taken for done, and the logs that were given went unread.

**Fix.** `migrate` reads them, and compares titles, revocations, map, token keys and edges with entry 1. That needs no new field, so it also works where 0.5 made the first try. An operator may skip the second `migrate` altogether, so each edge's folder gets a note of the log that was taken, and the edge refuses to start beside a later log that differs. A field in entry 1 was rejected, since the edge would have to read the archive before it starts.

**Cost.** An edge replays its old log only if that was written after the migration, by the two machines' clocks, since a million identities take hundreds of megabytes. A host that lacks the note is not guarded.

**Test.** `logs_with_changes_that_the_archive_lacks_are_refused_by_migrate_and_by_their_edge`.
