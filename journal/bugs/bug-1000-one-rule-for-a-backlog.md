# Bug 1000: what a branch gives while its changes wait for the archive

This mends bugs 943 to 945.

**Found by** the testers of the fixes to rollbacks, and the tester of the record of commands.

**How it showed.** A removed branch went on giving its build in an outage, or began to once the archive took half of a backlog. A rollback to a build that was withdrawn or put off left the branch giving nothing. A rollback held a build that had been published with a release time of now.

**Cause.** Edges guessed from two states what only the leader had known. Take a confirmed branch with a withdrawn build and a later one, and a rollback that waits. If players had the later build, the branch must stay there. If its move was confirmed only after the rollback was decided, they must never get it. The states are the same in both cases. The leader likewise guessed that every unconfirmed release came from a move.

**Fix.** Edges serve the confirmed branch less the builds that each waiting change drops, and a removal drops all. If they can't serve the build that the change names, the branch keeps those that it had when the change was decided, which the entry's appendix lists. The state notes which builds have their times from a move, and only such a release can be taken back.

**What failed.** The seeded test broke six earlier versions, with moves that were set for later and builds that were put off. It also found bug 1001. An edge's own memory of what it had served was rejected, since a restart loses it.

**Cost.** An entry that rolls a branch back also lists its builds. Under a leader of 0.5 it does not, and a rollback to a build that is not served then stops the branch. A move that was called off is still not made, even if it is a confirmed rollback.

**Tests.** `history/backlog/tests.rs` has a test for each case. Its `every_part_of_every_backlog_is_served_as_openly_as_is_safe` checks nine rules after each of 40 random steps. It passed 100,000 seeds, and CI runs 2,000. The fleet's simulation now removes branches, and its model lets no move take back another command's release. The unit tests use the new appendix, so they were not run on the old code. The testers' five scripts fail on the old program and pass on the new one.
