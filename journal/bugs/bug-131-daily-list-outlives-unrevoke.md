# Bug 131: a console in a daily list of bans was revoked again with no advice

The tester of the new record ran one list 17 times, let a console in, and restored. It was revoked again, and nothing said that it had been let in. The ledger keeps 16 marks for a subject, so the undo did not name the first ban, which then looked newer.

Keeping every mark would cost 3 GB for a year of a list of a million. Naming the log's whole run of marks in each undo would be exact, but needs sets that consoles share, and was not tried. The ban still comes back, and `restore` now lists the undo as one to check whenever the count was lost.

Test: `stamps::the_undo_of_more_bans_than_are_told_apart_is_still_mentioned`.
