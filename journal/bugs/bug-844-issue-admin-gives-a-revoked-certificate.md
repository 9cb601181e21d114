# Bug 844: `issue-admin` replaced a good key with a revoked one

**Found by** the tester of the fixes to certificates.

**How it showed.** A backup of the fleet's folder had a superseded certificate, so no edge told it of an admin's cutoff. Renewing that admin from it exited 0, and her folder was then refused.

**Cause.** The fix for bug 833 took a new certificate's generation only from the cutoffs that its issuer knew.

**Fix.** It is also no lower than that of any known certificate of the holder, including the one that is being replaced.

**Cost.** None. Such a backup can still write a revoked certificate into an empty folder, which harms no good key.

**Test.** `a_folder_that_has_missed_a_cutoff_does_not_replace_a_good_key_with_a_revoked_one`.
