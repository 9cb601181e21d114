# Bug 835: a revoked studio went on downloading an unreleased title

**Found by** the tester of the known limits.

**How it showed.** Blocks came until 149 s after `certificate revoke`.

**Cause.** A pass lasted 150 s, and did not say whose certificate it rested on.

**Fix.** It names that certificate, and the catalogue has the revoked serial numbers, so the session ends as it does when a token key is removed. The refusal is that of a bad token, so a holder who has a newer certificate gets another pass and goes on. A shorter pass was rejected, since consoles are warned long before an expiry and would renew without pause.

**Cost.** A pass that an edge of 0.5 has made still lasts its 150 s.

**Test.** `a_revoked_studio_gets_no_more_of_a_download_that_it_has_begun`.
