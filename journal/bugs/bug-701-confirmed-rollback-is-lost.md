# Bug 701: a confirmed rollback was undone by a move that was scheduled just after it

**Found by** the tester of the core, the tester who recorded fleets under faults and the tester of a studio's season.

**How it showed.** While the archive stalled for a second, `branch back` and `branch set --release-in 24h` both exited 0, and players kept the bad build. A launch that was put off during an outage released its build, though the branch did not move.

**Cause.** The edge made the new branch from the served catalogue, which lacks unconfirmed grants. The stamp named the committed head, so the guard passed.

**Fix.** The leader takes only the last move from the edit, and makes it on the committed branch. A release that waits for the archive counts as unreleased, so going back holds the build again. Every read by a command that changes things now asks for the committed state, which also covers maps and token keys.

**What else was weighed.** A new field for the move was not needed, since the edit already ends with it. So edits from edges of 0.5 are made rightly too.

**Cost.** If a launch and its rollback overlap, both may exit 0 and the build ends up held, where one after the other would leave it released by name. No player can have seen it.

**Test.** `a_scheduled_move_keeps_a_rollback_that_waits_for_the_archive` and `a_launch_that_waits_for_the_archive_can_be_put_off_or_recalled` in `crates/tidecast-fleet/src/history/builds/tests.rs`, and the model in the seeds.
