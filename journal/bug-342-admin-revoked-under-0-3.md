# Bug 342: `--resume` did not wait for an admin who was revoked under 0.3

**Found by** the tester of the operator's tools.

**How it showed.** Under 0.3, ana withdrew a title and was revoked. After an upgrade and the loss of every disk, nothing asked for her folder, and the title was published and served. The older of two folders was missed too.

**Cause.** The first list of admins left out revoked and older certificates, though only 0.4 takes over their bans.

**Fix.** It now has every named admin's certificate. `certificate revoke --superseded` takes over the fleet's bans, and strikes all revoked certificates off the list.

**Cost.** Until that command has been run in the upgraded fleet, a resume needs those folders or `--without`.

**Test.** `resuming::a_folder_that_0_3_revoked_or_replaced_is_awaited_until_its_bans_are_taken_over`.
