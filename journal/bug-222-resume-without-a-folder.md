# Bug 222: `restore --resume` could not tell that an admin's folder was never shown

**Found by** the tester of the new record.

**How it showed.** The owner resumed a restored fleet before another admin had run `restore`. That admin's lost bans were not in force, and nothing said so.

**Cause.** Nothing kept a list of the folders that had been shown.

**Fix.** The log keeps one for each hold, and starts it again if the disks come into doubt anew. The fleet's own folder names the admins, so it is always awaited. `--resume` refuses until each has been shown, or named with `--without`.

The first fix went by the holders of good certificates. The tester of the fleet showed that it missed an admin's second folder, and an admin who was revoked during the hold, when the fleet had no bans to copy.
The fleet's own folder now lists the others by their certificates (`a_folder_is_awaited_though_its_admin_has_another_or_is_revoked_in_the_hold`). The audit's drill now shows its admins' folders, as the manual says.

**What is left.** A hold for a long outage only warns. It follows every power cut of most machines, after which the manual promises that one command is enough, and waiting for every admin would lengthen each such outage.
A rollback of whole machines looks the same if it lost no change of the owner's, and no witness file or console shows it.

**Cost.** One more entry for each `restore` in a held fleet. A script that resumes with a folder left out needs `--without`.

**Tests.** In `records`: `a_fleet_that_has_lost_changes_resumes_only_once_every_record_is_shown_or_given_up`, and for what is left, `a_rollback_that_only_another_admins_record_shows_still_resumes_without_it`.
