# Bug 704: scheduling a move for tomorrow released the build at once

**Found by** the tester of a studio's season, and then the tester of the fixes for players and studios.

**How it showed.** A launch was put off with `reschedule`, and its branch moved at the old time. `branch set --release-in 24h` then gave players the build and its key. After the first fix, a hotfix and a `branch back` still did so.

**Cause.** A move set the release to the first arrival of any branch, which is now for a branch that names the build. The branch also remembered the build as one to go back to, though no player had had it.

**Fix.** A move gives an unreleased build its own time. An earlier time stands only if the build had it and another branch has come by then. A branch forgets a build that is put off when it moves on, or is scheduled to it again. `branch back` refuses a build that is put off, and `reschedule` warns of a branch that would move first. Scheduling a move that has been made already is refused while it waits for the archive, since the outcome would depend on when that answers.

**What else was weighed.** Having `reschedule` put the branch's move off too was rejected. A later `reschedule --release-in 0s` would then no longer launch the game, as the manual says that it does. Refusing to schedule a move to the released build that a branch names was tried and taken out. Version 0.5 accepts that, and the recorded fault runs, which repeat a move until it succeeds, never ended. It now gives a warning.

**Cost.** Rolling back to a build that is put off takes a `branch set`.

**Test.** `scheduling_or_calling_off_a_move_never_lifts_an_embargo` and `a_branch_that_moves_on_forgets_a_build_that_was_put_off` in `crates/tidecast-fleet/src/history/builds/tests.rs`, and `a_rollback_does_not_release_a_build_that_was_put_off`.
