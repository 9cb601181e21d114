# Bug 1265: three cases in which a console can't know what a folder is

**All three ended when [a build came to state its product](../a-build-states-its-product.md).** This is how they stood before. Each was read again, to see whether any rule could mend it. In each, two histories give the console the same inputs and need opposite answers.

**Two games that are mostly one engine.** `a_game_that_is_mostly_the_same_engine_is_refused_though_no_name_has_a_version` wants `sku-20917` refused over `sku-10442`. `one_layout_makes_no_versions_of_builds_whose_names_do_not_say_so` wants `kestrel-10467` taken over `kestrel-10442`. Both use the very same two trees and the same patch, and only a word and a number differ. A studio can tell them apart with a branch or `--from`, and the console can't. [Bug 1090](bug-1090-one-layout-passed-for-one-game.md) has the rule.

**A folder of 0.5 with no name.** Its record has a manifest, and no name or branch. The wanted index does not list that build, and no patch names it. So `a_folder_of_0_5_with_no_name_refuses_the_branch_of_another_game_of_its_engine` gives just what a player gives whose own branch has moved on to a build with a new pack. A refusal would strand that player, which [bug 678](bug-678-old-folder-was-refused-its-branch.md) showed in plain use. The case ends when this version first checks the folder, since the record then has the build's name.

**A copy with no record and no attributes.** At a rollback, a file that a later build added has the same name and bytes as one that a player put there. The wanted index was made before that build, and can't list it. Only the fleet could name a build's successors, which takes a new message, as [bug 671](bug-671-moved-folder-was-not-rolled-back.md) says. To delete by a guess would risk a save, and to keep the file costs only room.
