# Bug 848: a forced revocation exited 0, though nothing had confirmed it

**Found by** the tester of operators' tools.

**How it showed.** One of two edges was revoked with `--force`. After a rollback of the disks and the folder, it served again.

**Cause.** The rest of the fleet can't write such a revocation to the archive. The command printed a note of that, and succeeded.

**Fix.** It exits 3, as every unconfirmed change does. `replace-edge` at the same address revokes through the same function, so it exits 3 in a fleet of one or two. The command also no longer waits 30 s to compare histories with a fleet that it has just stopped.

**Cost.** A script that replaces a machine of so small a fleet must accept exit code 3.

**Test.** `a_revocation_that_leaves_no_majority_is_not_confirmed`. It was seen to fail without the fix. `a_new_edge_serves_metrics_as_the_others_do` replaces a fleet's only edge, and now expects 3.
