# Bug 345: a new edge did not get the fleet's settings

**Found by** the tester of the operator's tools.

**How it showed.** Every edge had `max_outage` and a lower `mtu`. Two were replaced, and had neither, so the next power cut left the fleet held.

**Cause.** `add-edge` and `replace-edge` took only `port_rate` from the newest edge's config.

**Fix.** They also take the limits on members and connections, `max_outage`, `scrub_every` and `[channels]`. `threads` and the paths belong to one machine, and are left out.

The same tester found that only the fleet's own folder lists an `add-edge` after a restore, though the manual said to follow the last run. At first only the manual was corrected.
The edges keep the list that the fleet's own folder gave them, and now pass it to a named admin's `restore`, which lists the same steps. `records::an_edge_whose_removal_0_3_did_not_record_is_listed_for_removal` tests that.

**Test.** `edges::a_fleet_from_init_can_have_every_edge_swapped_for_another`.
