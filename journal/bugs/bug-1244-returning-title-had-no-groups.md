# Bug 1244: a publish did not return if another title had drawn its groups

**Found by** the tester of the record of commands, in a narrow range of groups.

**How it showed.** After a restore, an edge brought back a build's index without its full title. Nobody could install it, and publishing its folder again was refused, since an index with no parts is taken for a single file.

**Cause.** A title returned with its old groups, and was refused in silence if one that was published since had any of them.

**Fix.** The leader gives it another place in the range that its config names. If the range is full, only its name and hash return, as a withdrawn title that the next publish places afresh.

**What failed.** In a full range it first returned withdrawn on its old groups. The tester of the fleet's fixes made room elsewhere, and still could not publish it.

**Cost.** `seed-archive` does not know the range, so it can name a title as given up that then returns. A leader of 0.5 does not know such a reserved name, so upgrade every edge before you publish it again.

**Test.** `a_title_whose_groups_are_taken_returns_on_others_or_else_withdrawn`, which uses the new argument and was not run on the old code. The tester's script failed on the old program and passes now.
