# Bug 1090: a build replaced another game that had the same layout

**Found by** the tester of players, who tried the fix for [bug 672](bug-672-product-code-passed-for-a-version.md).

**How it showed.** `get sku-20917 -o game` exited 0 and replaced `sku-10442`, with which it shared its paths and a fifth of its bytes.

**Cause.** Where the names said nothing, the layout decided. Any game that had half of the installed bytes passed too, whatever it was called.

**Fix.** A layout now counts only beside the studio's word. That is a branch, `--from`, or two names that are the same up to a version, whose forms the manual lists. Otherwise the new build needs half of the installed bytes, or 95% if the names or the branches are those of two products.

The console is also told more. A record keeps its branch when a build is asked for by name, and lists the versions that the folder has held, so a rollback needs no guess. A record of 0.5 that has no name gets it from the wanted index.

**What failed.** The first version took the digits of `ps5` and `win64` for a version. So `ps5-20917` replaced `ps5-10442`, and `kestrel-10467-win64` was another product than `kestrel-10442-win64`. A doubtful version now counts only if the rest of the names is the same.
The tester of players also had `ue5.3-falcon-1.0` replace `ue5.3-kestrel-1.0`, and was refused updates from `beta` to `rc` and to a commit that has only digits. Other words after a version now count against it, a stage of a release does not, and one of two commits may look like a number. If both do, as about one pair in 120 will, the update needs half of the bytes.

The same tester had a folder of 0.5 refuse its own branch, when no patch named its build. Such a folder again takes a branch's build that has its layout and a piece of it, though that may be another game's. By name it is still refused, since the caller can add `--replace`.

**What is left.** Two games that are mostly one engine, with names like `sku-10442` and `sku-20917`, give just the inputs of builds 10442 and 10467 of one game. To refuse them would stop every small update of a studio that numbers its builds so, and no build of 0.5 declares anything. That stays a known issue.

**Cost.** If names have no version, an update by name that changes over half of the game needs `--from`, a branch or `--replace`. The build in `hostile.rs` relied on the guess, and is now called `v1`.

**Tests.** `one_layout_makes_no_versions_of_builds_whose_names_do_not_say_so`, `the_branches_of_two_products_tell_them_apart_though_they_are_mostly_one_engine`, `a_folder_remembers_its_branch_and_its_versions_when_a_build_is_asked_for_by_name` and `a_folder_of_0_5_is_not_given_up_to_another_game_for_its_layout_and_a_few_bytes`, which were all seen to fail without the fix, and `game-with-the-same-layout-replaces-the-game.py`.
