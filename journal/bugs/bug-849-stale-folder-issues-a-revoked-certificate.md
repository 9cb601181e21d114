# Bug 849: an old copy of the fleet's folder issued a certificate that was revoked already

**Found by** the tester of the fixes to certificates. Bug 844 left it open.

**How it showed.** A holder was revoked after a backup was taken. With no edge in reach, `issue-admin` from that backup exited 0, and the new folder was refused.

**Cause.** Only edges told a folder of revocations, and their silence passed for news that there were none.

**Fix.** If no edge answers, the command reads the archive's revocations. If that fails too, or the archive has moved, `issue-admin` and `issue-studio` issue nothing. Taking a generation from the clock was rejected, since a certificate from a fast clock could escape a later revocation.

**Cost.** Those commands need an edge or the archive. `renew` of an edge reads the archive too, but can't refuse, since a fleet's only edge may need that certificate to start. With neither in reach it warns, and exits 1 as it did.

**Test.** `an_old_copy_that_no_edge_answers_issues_a_good_certificate_or_none`. It was seen to fail without the fix.
