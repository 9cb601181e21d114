# Bug 1269: a moved game was taken for the add-on in it

**Found by** the tester of folders, gateways and the C library, in the fix for [bug 1155](bug-1155-update-verifies-a-folder-that-was-replaced.md).

**How it showed.** An add-on was copied into a game, which was then moved without its record. Its own branch was refused, as the folder was said to hold the add-on.

**Cause.** The folder had all of both builds, and the first candidate won the tie.

**Fix.** If a folder holds two builds, the one that the wanted index lists wins. The add-on's files then stay, as a player's do.

**Cost.** None that we know of. A game that is too old for the index to list can still lose the tie, and is then refused with nothing changed. That stays a known issue.

**Test.** `a_copy_of_a_game_is_not_taken_for_the_add_on_in_it`, which was seen to fail without the fix. `an_old_game_that_has_moved_is_not_taken_for_the_add_on_in_it` is expected to fail.
