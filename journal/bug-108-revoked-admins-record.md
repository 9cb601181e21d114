# Bug 108: a restore lost the bans of an admin who had since been revoked

The second tester of the operator's commands revoked the certificate of an admin who had left, and kept her folder. `restore` took the record and the credentials from one folder, so hers could not be shown, and her bans were lost.

`restore --record DIR` now takes another folder's record under one's own certificate, and the refusal of a revoked folder says so. Having `certificate revoke` take the record over was rejected, since her folder is usually on another machine.

Test: `records::the_newest_bans_of_every_admin_stand_and_advice_is_repeated_until_it_is_followed`.
