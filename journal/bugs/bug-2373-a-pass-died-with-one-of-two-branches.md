# Bug 2373: a pass died with one of its token's two branches

The tester of the core rolled back `beta` while a player whose token also listed `live` installed that build. The session went on, but every edge turned the pass down once the player's edge had died.

A pass named only the first branch, in an order that was fixed at the hello. Sending a new pass when that branch moves would not help a console whose edge is dead by then. So a pass now names as many branches as fit in the room of one longest name, and those that have the title come first in each new pass. The longest pass is no longer than before.

The further branches are a new field, which an edge of 0.7 skips. Tests: `a_pass_lasts_while_any_branch_of_its_token_has_its_title`, `a_pass_with_many_branches_is_no_longer_than_one_with_the_longest` and `core/pass-dies-with-one-of-two-branches.py`.
