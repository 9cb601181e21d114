# Bug 343: renewing certificates made the backup of a replaced edge useless

**Found by** the tester of the operator's tools.

**How it showed.** Edge 2 was backed up and replaced, and the certificates were renewed by the manual. At a restore, the other edges shut it out and founded an empty fleet.

**Cause.** `revoke --superseded` took every certificate of an edge that had left, and `renew` refused such an edge.

**Fix.** Its newest certificate has the new state `left`, and is revoked only by name. `renew edge-N` writes a new one into its folder.

**Cost.** An operator who relied on `--superseded` to revoke removed edges must now name them.

**Test.** `certificates::an_edge_that_has_left_keeps_a_certificate_for_its_backup_and_can_get_another`.

## Its folder missed later revocations

The same tester found that a revoked admin could change such a backup, since only the present edges' folders were told of revocations. Every edge's folder that is still there now is. The test above checks that too.
