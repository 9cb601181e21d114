# Bug 650: an add-on deleted the game that it was installed into

**Found by** the tester of real installations.

**How it showed.** `get hawk-maps-1.0 -o game` exited 0, and every file of the game was gone, with the player's settings.

**Cause.** Whatever the record named was taken for the old version of whatever was asked for.

**Fix.** `update/kinship.rs` decides whether two builds are versions of one game. If not, the install is refused unless the caller asks to replace it. A record whose build is no longer in the folder refuses nothing.

The first rule compared the names without their digits, and took any shared file as proof if `publish` had linked the builds. The tester of the fixes broke it both ways within minutes. An add-on with the game's `LICENSE.txt` still deleted the game, and so did `sku20917-1.0` over `sku10442-1.0`. A branch's next build was refused if builds were named by commit and packs by content, and so was a renamed pack over a record of 0.5, which has no name. So the record and the journal now keep the name and the branch, which is a fact and not a guess. Only whole words of digits count as a version, a link needs over half of the files, and paths that differ only in a suffix count as alike.

**Cost.** Away from branches it is still a judgement. Two products with one layout whose names differ only in a word of digits pass for versions, and a build that changes its name and its whole layout needs `--replace`. Neither mistake loses a file that the player changed.

**Test.** `another_game_is_refused_unless_it_is_to_replace_the_installed_one` and `whatever_a_branch_names_next_is_a_version_of_its_game`.
