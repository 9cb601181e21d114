# Bug 2121: the old build was taken apart though a mod had spoilt a patch's source

**Found by** the tester of installs.

**How it showed.** A quick update on a tight disk was staging a stored patch. The player changed a file that both builds share, and that the patch copies from. The update freed the old build, and only then found that it had more to download. With the line down, the game could not be played.

**Cause.** The last survey before the journal binds shares the first one's glance, so it skips the files that stay as they are.

| Option | Outcome |
|---|---|
| Take a new glance | It adds a third look at every file to a hotfix. It also misses a second change to a file that is already left as the player's |
| Keep the stamps of the sources that the forecast has hashed, and compare them before old bytes are freed | Chosen. It costs one look at each source, and only in an update that frees bytes early |

**What is left.** Such a file stays in the game, so it can still be changed after the journal binds. The update then needs the line to finish, and loses nothing.

**Test.** `the_old_build_stays_until_all_is_fetched_that_a_mod_of_a_patchs_source_has_made_necessary`, which fails without the fix. Its first form passed either way, since on a roomier disk the first frames are staged before the forecast.
