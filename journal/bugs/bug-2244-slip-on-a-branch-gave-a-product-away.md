# Bug 2244: `set-product` gave its product to a build that a branch had named by a slip

**Found by** the fix of [bug 1742](bug-1742-rolled-back-build-got-no-product.md), which listed it as what was left. Under 0.6, a branch was moved to another game's build and back. `set-product` of that branch then gave the other game's build the product too, so either could replace the other in a player's folder.

**Cause.** A build that a branch has left was taken for its game unless another game's branch had named it.

**Fix, in part.** Such a build must also have the same name, up to its first digit, as one that the branch still has. That is the rule by which 0.6 itself made patches. A build that is wrongly left out is refused with a message that names `set-product`, which costs one command and loses nothing.

**Why no rule can do the rest.** Take a branch that went from `game-1` to `game-2` and back. In one fleet, `game-2` was a faulty update. In another, it was a sequel that was set by a slip. The two histories are the same, and so are the indexes, since 0.6 made a patch between those names in both. Only the studio knows. To give no product unless each build is named would end the bug, and bring back bug 1742 for every studio that ever rolled back. The command prints each build that it gives, and can be run again to correct one.

**Test.** `a_build_that_a_branch_has_left_is_not_taken_for_its_game_if_it_has_another_games_name`.
