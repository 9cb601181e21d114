# Bug 901: a list that was revoked daily aborted limited edges

**Found by** the tester of load and limits.

**How it showed.** After about 60 repeats of 19,000 long identities, an allocation failed.

**Cause.** Each repeat was stored whole, and every entry stays in memory.

**Fix.** The appendix has a bit for each console that earlier verdicts named, and the repeats leave the verdict. That is 2.4 kB in place of 2.4 MB. What the history does take now counts toward the room that the leader judges.

**What we did not do.** The proposal was to drop unchanged identities. But a repeat must defeat an older `unrevoke` that arrives after it, so that would have lost bans. One mark for the whole list would have refused any `unrevoke` that ran beside a daily job.

**Cost.** A leader of 0.5 does not see the bits, so during an upgrade such a late `unrevoke` can win against a long repeat.

**What is left.** Real changes still stay in memory for good, such as each large map. A limited fleet in the end refuses large changes until its limit is raised. Reading old entries from the disk needs another source for mending a damaged copy.

**Tests.** `a_repeated_list_takes_little_room_and_still_defeats_an_older_edit` and `a_list_that_one_entry_lets_in_and_revokes_again_stays_revoked`.
