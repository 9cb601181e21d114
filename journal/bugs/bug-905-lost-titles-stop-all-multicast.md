# Bug 905: 64 lost titles stopped all multicast

**Found by** the tester of load and limits.

**How it showed.** After the edges' disks were wiped, a new title came wholly by unicast.

**Cause.** A heartbeat could name 64 titles that its edge lacked, so an edge that lacked more called itself not ready.

**Fix.** The rest go in pages of bits, and readiness no longer depends on them. One lost title also stopped consoles from moving to their home edges, since an edge that lacked anything was unfit. It is now unfit only if it lacks a title that the asking edge has.

**What we did not do.** Naming only the titles that are wanted fails in the same way on a busy edge that is refilling. It also gives a first member the wrong sources.

**Cost.** Up to 8 kB more in each round of heartbeats. An edge of 0.5 learns of only the newest 64.

**Tests.** `titles_that_no_edge_can_send_cost_the_others_nothing` and `any_set_of_a_full_catalogues_titles_gets_across`.
