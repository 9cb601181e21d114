# Bugs 1700 and 1701: a launcher's word, or a branch's slip, deleted another game

**How it showed.** `get --product kestrel` in hawk's older folder deleted hawk, with exit 0, whenever the fleet could not or might not name hawk's product (1700). So did a plain `get` of a branch that had once named hawk by a slip (1701).

**Cause.** Both words filled a gap that they say nothing about. A launcher knows which product it wants, and not which folder it was pointed at. A branch knows which builds it has named, and not that this folder is one of its own. [Five earlier fixes](bug-1424-launchers-word-outweighed-the-fleet.md) each let one more fact outweigh the launcher, and the gap stayed.

**Fix.** A folder that names its build is taken only on a statement about that build. The launcher's word no longer counts there. The branch's counts only if the folder itself says that it came by that branch. Otherwise the update is refused, and the message names `set-product`.

| Option | Why not, or why |
|---|---|
| Have the fleet answer for any hash | It shows other studios' files, and mends nothing where no product was given |
| Go on, and keep every old file as the player's | A true update would need twice the room and leave the whole old game as litter. A wrong one would still break the other game |
| Trust the launcher if the index has a patch from the build | Version 0.6 guessed those patches from names |
| Trust a branch unless it was rolled back from the build | A slip is as often corrected by another move |
| Refuse | Chosen. One command of the studio's mends it for every player |

**Cost.** Until `set-product` has been run, players are refused if they ask by a build's name, change branches, or have a folder of 0.5, which noted no branch.

**What stays.** Where nothing names a folder's build, the launcher's word still counts. A file there is kept unless it has exactly the bytes that a version of the wanted product has at that path.

**Tests.** `neither_a_launchers_word_nor_a_branch_that_the_folder_did_not_come_by_makes_a_version`, and in `tests/regressions/upgrades/`, `folder-of-0.5-is-given-to-a-build-with-no-product.py` and `slip-on-a-branch-of-0.6-takes-no-folder-with-no-product.py`.
