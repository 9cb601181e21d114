# Bug 19: a fleet that was restored with no backup repeated its epoch numbers

**Found by** the tester of the core. The secrets were new, and no harm was seen.

**Cause.** Epoch numbers jumped to the seconds since 2026 only after a gap in a log that already had an epoch. A new log can't tell a first founding from a second.

**Fix.** Every log starts from the seconds since 2026.

**Cost.** A new fleet has the long epoch and packet numbers that others had only after their first whole restart.

**Test.** `a_fleet_that_starts_again_from_empty_disks_repeats_no_epoch_number`.
