# Bug 226: `revoke` revoked nobody when its standard error was a full disk

**Found by** the tester of the operator's tools.

**How it showed.** `revoke` aborted before it had written its intent, and `publish` after it had published.

**Cause.** The fix of bug 91 replaced `eprintln!`, which panics on a failed write, only in `get`.

**Fix.** No command uses it now, and a lint keeps it out.

**Test.** `revocations::commands_do_their_work_when_their_remarks_go_to_a_full_disk`.
