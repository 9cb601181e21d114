# Bug 347: a fleet that grew under 0.1 could not start from empty disks

**Found by** the tester of the operator's tools.

**How it showed.** The edges never founded a fleet. `status` asked for the current `edge.toml`, which they had.

**Cause.** `add-edge` of 0.1 did not put the new edge in the other configs, and no upgrade did.

**Fix.** `restore`, which every upgrade from 0.1 needs, mends such configs in the fleet's folder, and says to install them.

**Test.** `backups::restore_mends_a_config_that_0_1_did_not_tell_of_a_new_edge`.
