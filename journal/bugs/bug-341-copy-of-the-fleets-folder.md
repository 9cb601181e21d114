# Bug 341: a copy of the fleet's folder resumed without the other admins

**Found by** the tester of the operator's tools.

**How it showed.** A restored fleet was waiting for ana's folder. `restore --resume` with a publisher's copy of the fleet's folder ended the hold with no warning, and a title that she had withdrawn was served.

**Cause.** Any folder with the owner's certificate counted as the fleet's own, and its list of admins replaced the fleet's. The copy had no list.

**Fix.** Only a folder with files that only `init` writes counts as the fleet's own. The fleet stops waiting for a folder only when told that its certificate was renewed or its bans taken over, which an older copy can't say.

A second tester broke the first form of this, which went by `certificates.toml`. A copy gets that file from a `renew`, even a failed one, and a folder of 0.1 has none. Retirements are now written down, and not inferred.

**Cost.** A publisher's copy can't end a hold alone without `--without admin --without others`.

**Test.** `resuming::no_copy_of_the_fleets_own_folder_makes_it_forget_an_admin`.

## A copy's own changes, and an old whole copy

Nothing waited for the record of a copy, and an old whole copy passed for the fleet's own folder. This file used to say that no rule could do better, which was wrong. If only the disks are lost, each edge's witness file
still has the mark of the newest change. That mark held the fleet, and `--resume` then gave it up in silence.

**Fix.** Each edge reports the marks for which its witness file or a console's receipt has held the fleet. If every listed folder has been shown, and the log still lacks one of them, the resume waits for `others`.
An intent whose mark an edge reports did take effect, so `restore` gives the log that mark. No format of 0.3 changes.

A tester broke the first form by pausing the only edge that knew, after a resume had begun to wait. The log now keeps each mark that any `restore` has heard of, until the hold ends.
The next tester found that a power cut during the hold cleared those marks. `a_lost_mark_outlasts_a_power_cut_in_the_hold_and_not_its_end` fails without the fix of that.

**Cost.** `--without others` is now needed to give up a lost change that is in no record, as after the record itself was lost, or when the newest change came from a read-only folder.
The same tester found that it is also needed if an edge went down just after a change that a takeover later copied. That is open, as a needless wait is better than a lost ban:
see `a_change_that_was_taken_over_is_still_awaited_if_a_witness_file_ends_with_it`.

**What no design can know.** Take two histories from one backup. In the first nothing more happens. In the second, a folder is copied, and the copy or the original makes a ban. Then every machine goes back to the backup,
and the operator shows only the folder that did not make the ban. Copying writes nothing in the original, and the ban wrote only to the edges and to the folder that is not shown. So every byte that `restore` and the edges can read
is the same in both histories, unless a console has called. A rule that waits in the second history waits in the first too, where there is no folder to wait for.

**What could be known, and is not.**

- A witness file has only the newest mark, so a later change from a folder that is shown hides the copy's. With all the marks, every lost change of a revoked admin would look like a copy's, since a takeover copies bans and not marks.
- A backup can have marks that no shown folder has, which hints at a copy. The same goes for those, and every power cut would then wait for a copy that was deleted long ago.
- Edges do not look at receipts once the fleet is held for lost changes, and forget them at a restart.
- An edge that answers no `restore` of the hold tells nobody its mark.
- If a folder is given up, an unexplained mark is taken to be that folder's.

The first two need the log to know which folder made each change. The manual advises a named admin's folder in place of a copy.

**Tests.** In `resuming`: `a_copy_of_a_folder_is_awaited_if_an_edge_knows_of_its_change`, `it_is_awaited_though_the_edge_that_knew_of_its_change_stops_answering`, `so_are_the_folders_that_are_newer_than_a_whole_copy_until_they_are_given_up` and
`an_interrupted_command_accounts_for_the_change_that_an_edge_knows_of`. `backups::a_console_holds_a_fleet_that_is_rolled_back_with_its_record_and_its_witness_files` has the receipt. Each fails without its fix.
For what is left, there are `a_copy_of_a_folder_that_made_its_own_changes_is_still_not_awaited` and `an_old_whole_copy_still_passes_for_the_fleets_own_folder`.
