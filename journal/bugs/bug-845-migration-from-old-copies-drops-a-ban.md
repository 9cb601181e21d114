# Bug 845: a migration from old copies of the logs dropped a ban

**Found by** the tester of operators' tools.

**How it showed.** An operator migrated, took the way back, and migrated again from the first try's copies. A second admin had revoked a console in between. The edges started, and served it.

**Cause.** The fix for bug 825 read an edge's log only if its file was written after `migrate` ran. That says nothing of when the copies were taken, and it rests on two machines' clocks.

**Fix.** The note in each edge's folder has the hash of every log that was read. An edge whose log has another hash replays it, and refuses to start unless it ends earlier than the migrated one or says the same.

**Cost.** An edge hashes its old log at each start, until that is deleted. One whose log was not given to `migrate` also replays it, which takes hundreds of megabytes with a million revoked identities. An edge whose log was left out because it conflicts must have that file deleted if it ends later.

**Test.** `logs_with_changes_that_the_archive_lacks_are_refused_by_migrate_and_by_their_edge` now also gives the log an early time. It was seen to fail without the fix.
