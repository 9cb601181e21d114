# Bug 348: a held fleet refused the `remove-edge` that `restore` had listed

**Found by** the tester of the operator's tools.

**How it showed.** The command said that no edge would be left, and offered `--force`, which skips the check for a title's last copy.

**Cause.** Only an edge that took consoles counted as one that stays.

**Fix.** So does one that is current, votes and is only held.

**Test.** `backups::a_held_fleet_can_remove_an_edge_that_it_can_spare_and_no_other`.
