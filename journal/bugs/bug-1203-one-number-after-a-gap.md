# Bug 1203: clones that returned together used one epoch number with two secrets

**Found by** the fleet's simulation ([bug 1035](bug-1035-excuses-that-were-left.md)).

**How it showed.** A fleet and its clone came back from an outage at the same moment, and both sent under the same number.

**Cause.** An epoch is marked in the archive after it is committed, which is 14.6 s before it starts. One that follows a gap starts at once.

**Fix.** The group's value names such an epoch as withheld, and no edge shows it until the leader has marked it, or 1 s of it has passed. The copy that finds the other's mark dissolves first.

| Option | Why not |
|---|---|
| Start the epoch a fixed time later | Every gap would cost all of that time. |
| Mark before proposing | A leader that died in between would leave a mark that its successor takes for a clone's. |

**What failed.** At first `revoke` took a withheld epoch to be in use, and returned before it began. Seed 1510 showed that, and `a_lockout_waits_until_an_epoch_that_was_withheld_is_in_use` failed until the lockout waited too. In seed 10013244, the epoch was committed only after an election, when its second had passed. Each leader now gets a second of its own, which `an_epoch_that_is_committed_late_still_waits_for_its_mark` failed without.

**Cost.** Channels return one mark later after a gap, or 1 s later if the archive is down. An edge of 0.5 skips the new field, and behaves as before.

**What is left.** Copies whose archive takes over 1 s can still share a number until it answers. `clones_that_return_together_share_no_epoch_number_though_the_archive_is_slow` is expected to fail.

**Test.** `clones_that_return_together_from_a_long_outage_share_no_epoch_number`, which failed before, and now also plays cuts and stopped clocks. `an_epoch_that_follows_a_gap_waits_only_a_second_for_an_archive_that_hangs` bounds the cost.
