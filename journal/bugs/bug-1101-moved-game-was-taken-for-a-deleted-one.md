# Bug 1101: a game that was moved to a deleted one's path was taken for that

**Found by** the tester of players.

**How it showed.** A check of the moved game was refused, as the folder was said to hold the deleted one. The two had the same engine.

**Cause.** The folder's label named the wanted build, which was no candidate for the guess. So the deleted game's record stayed, and its engine was found.

**Fix.** The wanted build takes the record's place if the label names it and the folder is more like it.

**Cost.** None that we know of.

**Test.** `a_game_that_is_moved_to_the_path_of_a_deleted_one_is_not_taken_for_that`, which was seen to fail without the fix.
