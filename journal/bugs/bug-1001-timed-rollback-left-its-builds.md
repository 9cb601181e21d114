# Bug 1001: a rollback that was set for later left its builds on the branch

**Found by** the tester of the record of commands, and by the seeded test of bug 1000.

**How it showed.** After the rollback's time, a token for the branch still got the later build by name. In an outage, a new move to that build was taken for a rollback and served at once, and a `branch back` was then taken for its repeat.

**Cause.** A move that is set for later makes no entry at its time. Three places read the branch's stored list without making it.

**Fix.** The list is private, and can be read only at a time.

**A fourth place.** A new tester found that a rollback still counted as the last move once a later one had come at its time. In an outage, `branch back` was then taken for a repeat, and launched that build. That question now takes a time too (`a_rollback_is_no_longer_the_last_move_once_a_later_one_has_come`).

**Cost.** None.

**Tests.** `a_rollback_that_was_set_for_later_ends_the_cover_of_later_builds_at_its_time` and `a_move_to_a_build_that_a_timed_rollback_has_left_is_no_rollback`. The seeded test was seen to fail without the fix, and so were the tester's two scripts.
