# Bug 949: a forced revocation that had exited 3 exited 1 when it was run again

**Found by** the tester of the fixes to rollbacks, detours and moves.

**How it showed.** One of two edges was revoked with `--force`, twice. The second run waited 30 s for a majority that the first had ended.

**Cause.** The command counted only the edges that it shut out itself. So revoking two of three edges one after the other failed in the same way.

**Fix.** It also counts each edge that shows a revoked certificate, or is down and known to have no other. It asks whether most voters are left, where it counted every edge.

**Cost.** One more round of reports, which already carries the revocation to the edges.

**Test.** `a_revocation_that_leaves_no_majority_is_not_confirmed` now repeats its command. It was seen to fail without the fix. It replaces the tester's script.
