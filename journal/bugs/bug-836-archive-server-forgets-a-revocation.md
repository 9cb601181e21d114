# Bug 836: the archive's server forgot a revoked certificate

**Found by** the tester who followed up leads.

**How it showed.** A revocation came while its disk was full. After a restart, it let the revoked edge read and write.

**Cause.** It saved the list only when the one in memory grew.

**Fix.** It remembers that the save failed, and tries at each call.

**Cost.** None.

**Test.** `a_revocation_that_could_not_be_saved_is_saved_at_a_later_call`.
