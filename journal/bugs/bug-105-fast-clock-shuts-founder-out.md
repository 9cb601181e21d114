# Bug 105: one clock that was ahead shut out the first edge of a fleet that grew

**Found by** the tester of the core.

**How it showed.** A fleet of one grew to three. Its first edge restarted with a clock three years ahead, took every certificate for expired, and so never heard a clock that would have corrected it.

**Cause.** An edge trusts its own clock for certificates only if it is alone, and took that from its `edge.toml`, which lists the peers of the day that it was installed. The tester also read that it must be wrong the other way,
and a test confirmed it: in a fleet that had shrunk to one edge, no certificate ever expired.

**Fix.** It is alone when the log says that it is the only voter. Counting the edges that it dials was rejected, since an edge that is added and not yet up would then have stopped all expiry.

**Cost.** A new fleet of one checks no expiry until it is founded, which takes a moment.

**Tests.** `a_founder_whose_clock_is_past_every_expiry_rejoins_the_fleet_that_grew` and `certificates_still_expire_in_a_fleet_that_shrank_to_one_edge`.
