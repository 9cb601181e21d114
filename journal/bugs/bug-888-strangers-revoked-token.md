# Bug 888: another identity's revoked token ended a download

**Found by** the author of [an earlier fix](../whose-token.md#a-revocation-that-was-hidden), as its price, and shown by the tester of known bugs.

**How it showed.** A download that waited for a new token ended as revoked once it was given another account's.

**Cause.** The console could not tell whose revocation it was. Its own token was refused as expired, whether or not its identity was revoked.

**Fix.** An edge now names a revocation before an expiry or a wrong title. The console shows its own token once more, and ends only if that is refused as revoked too. The same holds for an install's next part and for `get --wait`.
Naming the identity in edges' answers would have made every handshake longer.

**Cost.** A revoked console whose token has expired makes one more handshake. At an edge of 0.5 it goes on waiting for a token, and is told of each one that is refused.

**What is left.** An edge can't say whose a damaged token is, or one whose key was removed. A stranger's revoked token cut that wait of 30 s short until [bug 1091](bug-1091-revoked-token-cut-a-wait-short.md).

**Tests.** `another_identitys_revoked_token_does_not_end_the_wait_of_a_download_or_its_next_part`, `a_revoked_console_is_told_so_though_its_token_has_expired_or_is_for_other_titles` and `strangers-revoked-token-ends-a-download.py`, which failed in CI before.
`no_earlier_refusal_hides_that_a_fresh_token_is_revoked` now expects that handshake, and the same end.
