# Bug 222: `restore --resume` could not tell that an admin's folder was never shown

**Found by** the tester of the new record.

**How it showed.** The owner resumed a restored fleet before another admin had run `restore`. That admin's lost bans were not in force, and nothing said so.

**Cause.** Nothing kept a list of the folders that had been shown.

**Fix.** The log keeps one for each hold, and starts it again if the disks come into doubt anew. The fleet's own folder names the admins, so it is always awaited. `--resume` refuses until each has been shown, or named with `--without`.

The first fix went by the holders of good certificates. The tester of the fleet showed that it missed an admin's second folder, and an admin who was revoked during the hold, when the fleet had no bans to copy.
The fleet's own folder now lists the others by their certificates (`a_folder_is_awaited_though_its_admin_has_another_or_is_revoked_in_the_hold`). The audit's drill now shows its admins' folders, as the manual says.

**Cost.** One more entry for each `restore` in a held fleet. A script that resumes with a folder left out needs `--without`.

**Test.** `records::a_fleet_that_has_lost_changes_resumes_only_once_every_record_is_shown_or_given_up`.

## After a long outage

At first, a hold for a long outage only warned, so that one command was enough after a power cut. But a rollback of whole machines looks the same if it lost no change of the owner's, and another admin's bans then lapsed.

**Fix.** `--resume` now waits for every folder, whatever the cause of the hold. `tidecast up` had the same mistake, and no longer ends a hold by itself in a fleet that has named admins.

Operators of 0.3 could resume first and show the other folders afterwards. So that this order still works, the log keeps the resume, and the `restore` that shows the last folder makes it.
A folder, edge or console that shows a loss cancels it, since the operator then has a list to work through. The waiting command exits 1, as the fleet does not serve, and says what will happen.

**Weighed and dropped.** Not waiting when the boot witnesses agree and only `max_outage` has passed. A machine that is rolled back with its memory brings its witness back.

**Cost.** After a power cut, a fleet with named admins stays down until each has run `restore`, or one admin has named the rest with `--without`. A fleet with one admin is as before.

**Tests.** In `records`, `a_rollback_that_only_another_admins_record_shows_is_not_resumed_without_it` replaces the test that asserted the bug.
`a_resume_that_had_to_wait_is_made_by_the_last_folder_if_nothing_was_lost` and `up_ends_no_hold_in_a_fleet_with_another_admin` are new.
