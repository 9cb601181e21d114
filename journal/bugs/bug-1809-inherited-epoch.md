# Bug 1809: a fleet used its clone's epoch number

**Found by** seed 9900087921, the only failure of the 100,000 from 9900000000.

**How it showed.** A fleet of two was cloned while its leader was paused, and the clone went on with epochs of its own. The leader woke for 0.4 s, proposed an epoch that was 3.5 s off, and was paused for 11 s more. The other edge won an election and committed that proposal. Within 50 ms the clone's number was in use with another secret. The keys differed, so no nonce was reused.

**Cause.** The leader decided whether an epoch must wait for its mark as it proposed it, by guessing that one which was over 1 s off would be marked in time. A pause makes that false in two ways: the proposal is committed late, or it is committed and the leader stops before the mark.

| Option | Verdict |
|---|---|
| A new leader withholds an inherited epoch that is due | The first idea. It misses the second way, which a direct test then showed on the old code |
| Hide every epoch until it is marked | One rule, but keys would come later by a call to the archive, and by 1 s while that hangs |
| **Hand out every epoch's keys at once, and begin none before its mark** | Chosen |

**Fix.** Every epoch is proposed as withheld. The leader opens it by a second proposal once it has the mark, or has waited 1 s for it with no stall. An edge has no fleet time inside a withheld epoch, and every use of an epoch needs that time. The rule for epochs after a gap, the exception for a group's first, and the lockout's own check are gone.

**Cost.** There is one more small proposal every 10 s. An edge of 0.6 hides a withheld epoch, so in a mixed fleet it hands out keys one mark later. If a leader of 0.6 inherits a withheld epoch while the archive is down, it opens that 1 s after its start. Both of those are read in its code.

**What is left.** An archive that takes over 1 s still lets a number be shared, so `clones_that_return_together_share_no_epoch_number_though_the_archive_is_slow` still fails. A slow archive can't be told from one that hangs, and a longer wait would stop every channel for longer after each gap in an archive's outage. Skipping a random count of numbers after a gap would only make it rarer, as the clock allows 20 numbers for each epoch that was missed.

**Tests.** `an_epoch_that_was_proposed_before_a_pause_waits_for_its_mark` and `an_epoch_that_was_committed_before_a_pause_waits_for_its_mark` both failed without the fix. `keys_come_as_early_and_epochs_begin_on_time_while_the_archive_hangs` bounds the cost. The seed's own test now passes, but the new proposal changes every seed's timing, so that proves little.

**Fresh seeds.** None of the 100,000 from 7700000000 failed with the fix.
