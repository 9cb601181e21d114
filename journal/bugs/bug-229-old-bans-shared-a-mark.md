# Bug 229: a second restore dropped an embargo that 0.3 had recorded

**Found by** the tester of the operator's tools.

**How it showed.** In a first restore, the owner published a title with its old release time before another admin's folder had put it off again. A second restore from the same backup dropped that later time without a word.

**Cause.** All bans of 0.2 and 0.3 had the mark 0. The owner's `publish` named it for one ban, and so cancelled them all.

**Fix.** A restore makes an old ban with the mark in its file's name, which no lift can name without having seen it.

**Weighed and dropped.** Distrusting only the lifts of a held fleet would miss one that was made after `--resume`, and before the last folder was shown.

**Cost.** If a restore from a backup of 0.3 loses both an old ban and the command of 0.4 that lifted it, the ban now comes back with a `To check:` line.

**Test.** `records::a_lift_cancels_no_ban_of_0_3_that_the_fleet_had_not_been_shown`.
