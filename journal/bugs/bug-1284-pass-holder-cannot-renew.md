# Bug 1284: a console that has only a key pass can't use a renewed token

**Found by** following a lead from the work on key passes. **It is still open.**

**How it showed.** Real edges heard nothing from two consoles but their passes. Each got a new token about 25 s before its old one expired.
The one whose key had no grace stood still from about 20 s after the expiry. It was not refused for its token and lost nothing, and it went on within 10 s of being heard again. The one whose key had a grace never slowed.

**Cause.** A pass has the terms of the token that earned it, and only a connection can show another token.

| What was weighed | Why not |
|---|---|
| Let a pass outlive its token | An expired token would get keys, which breaks the lockout. A key's `--grace` does this where the operator chooses. |
| Show the token with the pass | A token may have 8,192 bytes, and a request is one datagram. An edge that is out of CPU would also have to check a signature for each, which passes exist to spare it. |
| Admit such a console to a full edge | That breaks `max_connections`, as in [bug 916](bug-916-pass-holder-cannot-finish.md). |

None was built. The second could serve most tokens, but it changes the protocol.

**Test.** `a_console_that_has_only_a_pass_can_use_a_renewed_token`, which is expected to fail. The same consoles keep their keys while their edges live.
