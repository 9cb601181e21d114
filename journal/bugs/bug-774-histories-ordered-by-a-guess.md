# Bug 774: an old `unrevoke` undid a newer ban, if the older history had a seeding in it

**Found by** the tester of the operator's tools.

**How it showed.** After a restore and `seed-archive --from folder`, a console downloaded although the last word on it was a confirmed ban.

**Cause.** Two histories' groups were ordered by their archives' IDs and their first epoch numbers. The older history can have the higher of both, since a seeding raises the first, and a start with no clock leaps ahead in the second.

**Fix.** The appendix of a `Start` has its time of day, and nothing else orders groups. If either lacks it, a ban wins.

**Cost.** About 30 bytes for each start. A ban of a group that 0.5 founded, or that began with the clocks in doubt, now returns even over a later grant.

**Test.** `an_older_grant_undoes_no_ban_though_its_history_has_higher_numbers` failed without the fix.
