# Bug 767: seeding from the older of two histories dropped a ban of the newer

**Found by** the second tester of recovery.

**How it showed.** A console was revoked and let back in. After a restore it was revoked again. `seed-archive --from folder` then let it in.

**Cause.** Any grant after the fork was taken to be later than the ban.

**Fix.** If the losing history has started a group since the fork, only grants of groups that began after that one count. Epoch numbers now follow the time of day, so they give that order.

**Cost.** If both histories ran at once, a ban wins over a grant that was in fact later.

**Test.** `seeding_from_the_older_of_two_histories_undoes_no_ban_of_the_newer`.
