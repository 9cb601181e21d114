# Bug 19: a fleet that was restored with no backup repeated its epoch numbers

**Found by** the tester of the core. The secrets were new, and no harm was seen.

**Cause.** Epoch numbers jumped to the seconds since 2026 only after a gap in a log that already had an epoch. A new log can't tell a first founding from a second.

**Fix.** Every log starts from the seconds since 2026.

**Cost.** A new fleet has the long epoch and packet numbers that others had only after their first whole restart.

**Test.** `a_fleet_that_starts_again_from_empty_disks_repeats_no_epoch_number`.

**Clocks that were ahead.** A later tester had a fleet take its numbers from a clock that was an hour ahead. A restore within that hour then went on from the backup's last number, and repeated those after it, with new secrets.

Each edge now keeps its highest number outside `data_dir`, and a leader learns those as it judges the disks. If they or the log are ahead of the clock, and the fleet is held or its log is behind them, the number leaps by a random 2<sup>20</sup> to 2<sup>22</sup>.
That clears four months of lost epochs, or twelve days of a fast clock with restarts. Two restores of one backup with no witness, which each run for a day, overlap about once in 180 times, by arithmetic.
It costs each edge one small write with no sync every 10 s. The test is `a_restore_repeats_no_epoch_number_that_is_ahead_of_the_clock`, which replaces the one that asserted the bug.

The tester of the fix flipped a bit in that file, which took the numbers past the last leap. The file now has the number twice: see `a_witnessed_epoch_that_has_rotted_is_ignored`.

Reading that code showed that a clock over 136 years ahead set the number to 2<sup>32</sup> - 1, and consoles drop the packets of any higher epoch. The clock now counts for 2<sup>31</sup> at most:
see `a_clock_that_is_centuries_ahead_leaves_epoch_numbers_that_consoles_take`.

**What is left.** If the backup is from before the clocks were ahead, and every witness is lost too, the fleet has all the inputs of one whose clocks were always right. It must count up from somewhere, and the lost numbers can lie anywhere above.
No rule can exclude it. Restore one backup twice, and lose every machine in between. Let the clocks be a day ahead the first time, and make the second restore a day later with right clocks.
Both then have the same files and clock readings, and no console need call before the first epoch. So they draw from the same numbers with the same odds, and can draw the same.
A random start would only make that less likely, and would use up the 32 bits in time. The harm is that rows are sent again, and that a member who kept the old tags' keys can forge packets, which costs others time and never a wrong byte.
Deriving the tags' keys from the epoch's secret would end that, but edges of two versions would then seal one packet differently.
`a_rollback_of_whole_machines_to_before_a_fast_clock_still_repeats_its_epoch_numbers` shows it.
