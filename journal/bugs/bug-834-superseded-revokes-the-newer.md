# Bug 834: `--superseded` revoked a holder's newest or only certificate

**Found by** the tester of backup and recovery.

**How it showed.** With a restored folder, it revoked an admin's new key and left the old one. After an `issue-admin` that failed, it revoked her only key.

**Cause.** Whatever the record lacked was taken for oldest, and a certificate was recorded before it was delivered.

**Fix.** A serial number carries the fleet's time of issue, if the fleet answered and was sure of it. Otherwise one certificate is newer only if this folder issued it after it knew of the other. Where neither holds, the command leaves both and exits 1. A certificate is recorded once its folder is whole. A new key waits in a second file until its certificate is in place, so a kill between the two leaves a pair that works.

**Cost.** Issuing asks the edges, which takes 3 s if none answers. A record that 0.5 has already put in the wrong order can't be told from a right one.

**Test.** `only_a_certificate_that_is_known_to_be_older_is_superseded` and `a_renewal_that_is_killed_at_any_sync_leaves_a_folder_that_works`.
