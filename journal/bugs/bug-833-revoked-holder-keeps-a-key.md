# Bug 833: revoking a holder left it a good certificate

**Found by** the tester of backup and recovery.

**How it showed.** The fleet's folder was restored from before a renewal, and the edges were restarted. `certificate revoke admin-ana` exited 0, and she then withdrew a title.

**Cause.** A holder stood for the certificates that this copy of the folder had recorded, or that an edge had seen since it started.

**Fix.** The signed list gets one more serial number, a cutoff, which names the holder and a generation. Each new certificate has the generation of the last cutoff that its issuer knew. The first design cut off by time of issue, which a certificate from a fast clock would escape. With generations, the only possible mistake is safe: a certificate that is issued in ignorance of a cutoff, with the fleet down, is revoked from the start. The list is still one that OpenSSL and 0.5 read and pass on.

**Cost.** A serial number has 40 random bits, where it had 120. A holder that nobody knows needs `--force`, so that a misspelt name does not pass for a revocation.

**Test.** `a_cutoff_covers_its_holders_earlier_generations_whatever_their_dates` and `an_old_copy_of_the_folder_revokes_a_holders_unknown_certificate_and_no_later_one`.
