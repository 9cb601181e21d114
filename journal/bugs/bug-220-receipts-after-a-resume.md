# Bug 220: a fleet that went back to before a `--resume` ignored later receipts

**Found by** a review of the fix for bug 5.

**How it showed.** Machines that are rolled back with their memory and clocks can only be caught by a record or a receipt. If a hold had ended since the snapshot, no console's receipt held the fleet.

**Cause.** Ending a hold replaced the key that signs receipts, so the old log took later receipts for forgeries. The new key followed from the old one, which caused the opposite fault too:
two restores from one backup had the same key, and a receipt that the operator had given up held the second.

**Fix.** The key stays, and a receipt states its *series* in the first five bytes of its tag. A higher series than the log's holds the fleet whatever its mark, and the log adopts it, so one `--resume` voids it.
A resume takes its series from the term, which each restore raises by the clock. Receipts and entries of 0.3 work as before.

**Weighed and dropped.** Trying the next 64 keys would leave the second fault. A new field would be dropped by consoles of 0.3.

**Cost.** A receipt's signature has 88 bits, where it had 128. Each guess takes a hello.

**Tests.** In `stamps`: `a_log_that_goes_back_to_before_a_resume_is_held_once_by_a_later_receipt` and `a_second_restore_from_one_backup_voids_the_receipts_that_followed_the_first`.
On the real programs: `backups::a_console_holds_a_fleet_that_is_rolled_back_to_before_a_resume`, where `max_outage` hides the rollback from the edges. Only that one was seen to fail without the fix.
