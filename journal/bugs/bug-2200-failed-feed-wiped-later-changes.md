# Bug 2200: a whole feed that failed wiped every later change

**Found** by two testers of 0.7, one who read the feed's code and one who checked a record of the fleet under faults.

**How it showed.** The leader stored a whole feed and died before another edge had fetched it. The other two confirmed changes. When the old leader started again, every edge took its unconfirmed feed, and the changes were gone.

**The cause.** Versions were ordered first by the whole feed that they came from, which the fix of bug 1802 had brought in. So a whole feed on one disk outranked any number of confirmed changes.

**The fix.** Versions are ordered by the group and term of the leader that made them, and each new leader has the feed stored again under its own term. The [design](../feed-by-terms.md) has the options.

**The cost.** Each update waits for one quorum read. Each edge has a third file, `feed-label`, which it syncs with each update, once more when that is confirmed, and after each election.

**Tests.** `a_whole_feed_that_only_a_dead_leader_has_undoes_no_later_change` plays it in the simulation, and `a_feed_whose_versions_ignore_terms_loses_an_update` shows that seeds notice it. The scripts are
`history/failed-whole-feed-wipes-later-changes.py` and `record/failed-feed-returns-and-undoes-confirmed-changes.py`.
