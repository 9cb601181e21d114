# Bugs 1229 to 1232: what the tester of the report of lapsed bans found

**Found by** the tester of the fixes to the fleet, on the real programs. The first three came with the fix for [bug 1225](bug-1225-status-forgot-a-lapsed-ban.md), or were gaps in it.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 1229 | A repeated `publish` erased the record of a lost postponement. | Any later edit of the title counted as settling it. | The report goes by the rule that the leader has for a ban that returns. | `a_lost_ban_is_named_until_it_has_returned_or_is_undone` |
| 1230 | A lost move forward of a branch with 32 builds passed for a ban, and failed every command. Had it returned, it would have cut the oldest build. | The build that the move pushed out was taken for one that had been rolled back. | A branch that lacks only its oldest builds has taken none back. | `nor_has_a_full_branch_that_forgets_one_build` |
| 1231 | `token-key rotate` said that its change was made, but left the old key in `token.key`. `branch` said both "can't change" and "was made". | Both did their last step after the comparison of histories, which failed. | They finish first. | `status-forgets-a-ban-that-has-lapsed.py`, for the key |
| 1232 | `status` said that a fleet could not serve, while a new edge's vote waited for the archive and a voter was down. | It counted most of the new voters, and not the new edge, which had no seat yet. | An edge that is gaining or losing its vote counts while it is current. | `an_edge_that_waits_to_gain_or_lose_its_vote_counts_toward_serving` |

`status` said the same of the fleet of [bug 1041](bug-1220-waiting-changes-of-voters.md), which served. That showed once a second reader had asked for its first script back.

The first three tests failed before their fixes. The last was not run without its fix, but the tester's script showed the bug. All four of the tester's scripts pass now. The fixes cost nothing.
