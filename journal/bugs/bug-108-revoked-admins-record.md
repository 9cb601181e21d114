# Bug 108: a restore lost the bans of an admin who had since been revoked

The second tester of the operator's commands revoked the certificate of an admin who had left, and kept her folder. `restore` took the record and the credentials from one folder, so hers could not be shown, and her bans were lost.

The first fix was `restore --record DIR`, which takes another folder's record under one's own certificate. That helps only someone who still has her folder and reads the error, and a stolen laptop is the usual reason to revoke an admin. So `certificate revoke` also copies every ban that the fleet has into the owner's record, under the bans' own marks, once the admin is shut out. It costs a file as large as the list of revocations. Her lifts are not copied, so `--record` stays. The tester of the new record found that keys which she had removed under 0.3 were missed, as the ledger has none. They now come from the guard, which has noted every key that 0.3 edited.

The same tester's lead on `certificate revoke --superseded` was right by the code: a revoked or expired certificate counted as a newer one, so an admin's only good one could go. It no longer does.

Test: `records::the_newest_bans_of_every_admin_stand_and_advice_is_repeated_until_it_is_followed`.

The tester of the operator's tools read that `--superseded` copied nothing, though a named admin's new certificate may be in a new folder. It now copies the bans too.
Test: `records::the_bans_of_a_folder_that_was_replaced_outlast_its_certificate`.
