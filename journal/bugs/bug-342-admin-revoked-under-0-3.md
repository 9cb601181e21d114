# Bug 342: `--resume` did not wait for an admin who was revoked under 0.3

**Found by** the tester of the operator's tools.

**How it showed.** Under 0.3, ana withdrew a title and was revoked. After an upgrade and the loss of every disk, nothing asked for her folder, and the title was published and served. The older of two folders was missed too.

**Cause.** The first list of admins left out revoked and older certificates, though only 0.4 takes over their bans.

**Fix.** It now has every named admin's certificate. `certificate revoke --superseded` takes over the fleet's bans, and strikes all revoked certificates off the list.

**Cost.** Unless that command has been run in the upgraded fleet, a resume needs those folders or `--without`. That goes for a folder that 0.3 renewed in place too, since 0.3 did not note which folder got a certificate.

The same tester then found that an admin who was revoked during a hold was awaited in every later one. A resume with the fleet's own folder now takes over revoked admins' bans too.

A second tester found that a folder which was given up, and shown later, was then forgotten. A resume now retires only folders that were shown, and showing a retired one lists it again. An expired certificate that has a successor is struck off like a revoked one,
and revoking an admin in a hold cancels any resume that is waiting.

[Bug 441](bug-441-given-up-folder-is-retired-unshown.md) later replaced the listing again.

**Tests.** In `resuming`: `an_expired_certificate_that_has_a_successor_is_taken_over_like_a_revoked_one`, `a_revoked_admins_resume_is_dropped_and_her_record_is_kept_though_it_is_shown_late`, `an_admin_who_is_revoked_in_one_hold_is_not_awaited_in_the_next` and `a_folder_that_0_3_revoked_or_replaced_is_awaited_until_its_bans_are_taken_over`.
