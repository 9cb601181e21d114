# Bug 672: a game deleted another whose name differed only in a number

**Found by** the tester of real installations.

**How it showed.** `get sku-20917 -o game` exited 0 and deleted `sku-10442`, with which it shared no path and no byte.

**Cause.** `publish` guesses the bases of its patches from names, which is harmless when it is wrong. The console took such a patch for the studio's word, and any word of digits for a version.

**Fix.** An index now lists its *kin*: the builds that the studio named with `--from`, and theirs. The record keeps that list, for rollbacks. Those and a branch are the only facts, and a guessed patch no longer makes kin of builds that share nothing. A bare number is no version. Two games of one engine, such as `acme-kestrel-1.0` and `acme-hawk-1.0`, are told apart by the words before the version.

**What failed.** Two products still pass for versions if they have one layout and their names have no version. They give just the inputs that builds 41 and 42 of one game give. To refuse them would stop every studio that numbers its builds and uses neither a branch nor `--from`, and no index of 0.5 declares anything. That stays a known issue.

**Cost.** A build that shares nothing with the last needs `--from`, a branch or `--replace`. Two tests relied on the guess, and their studios now declare it. An index grows by up to 550 bytes, which 0.5 ignores.

**Test.** `another_game_is_refused_unless_it_is_to_replace_the_installed_one`, which failed with the guess put back, `builds_that_the_studio_has_declared_versions_replace_each_other_though_they_share_nothing`, and `tests/known-issues/installs/game-with-another-product-code-deletes-the-game.py`.
