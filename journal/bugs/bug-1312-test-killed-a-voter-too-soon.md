# Bug 1312: a test killed an old voter before a change of voters had ended

**Found by** a run of CI, in which `a_fleet_from_init_can_have_every_edge_swapped_for_another` failed.

**How it showed.** The test added a third edge to two, and killed the leader. The other two began a new group 3 s later, and `replace-edge` gave up just then, with a clear refusal and no change.

**Likely cause.** This was read from the logs, and 48 runs on starved cores did not repeat it. The test waited only until the history named the new voters. The old pair is needed until it has given up its seats, so the others could hold no election.

**Fix.** The test also waits until the new set is the only one that the fleet needs. It keeps every assertion, and passed 48 such runs. The product did not change, and nobody else has read this change.
