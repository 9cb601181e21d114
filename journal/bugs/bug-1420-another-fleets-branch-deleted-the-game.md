# Bug 1420: another fleet's branch of the same name deleted the game

**What happened.** Two fleets each had a branch `live`, for games that shared no name, path or byte. A `get` of the second in the folder of the first deleted the first, and exited 0.

**Cause.** A folder's record kept the name of its branch, and equal names counted as the studio's word. A branch's name means something only at one fleet.

**Fix.** [A build states its product](../a-build-states-its-product.md), and the record no longer has the branch. For builds that have no product, the console asks the fleet whether this branch has named the very build that it holds.

**Tests.** `tests/regressions/installs/branch-of-another-fleet-replaces-the-game.py`, and `neither_names_nor_bytes_nor_patches_nor_a_branchs_name_make_a_version` for folders of 0.6.
