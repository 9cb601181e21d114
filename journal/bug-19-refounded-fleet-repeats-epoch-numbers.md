# Bug 19: a fleet that was restored with no backup repeated its epoch numbers

**Found by** the tester of the core. The secrets were new, and no harm was seen.

**Cause.** Epoch numbers jumped to the seconds since 2026 only after a gap in a log that already had an epoch. A new log can't tell a first founding from a second.

**Fix.** Every log starts from the seconds since 2026.

**Cost.** A new fleet has the long epoch and packet numbers that others had only after their first whole restart.

**Test.** `a_fleet_that_starts_again_from_empty_disks_repeats_no_epoch_number`.

**What is left.** A later tester had a fleet take its numbers from a clock that was an hour ahead. A restore within that hour then went on from the backup's last number, and repeated those after it, with new secrets.
One fast clock is now outvoted unless the machines restart too ([bug 118](bug-118-two-clocks-refuse-good-tokens.md)). No fix was tried for the rest, which `a_restore_still_repeats_epoch_numbers_that_are_ahead_of_the_clock` shows.
