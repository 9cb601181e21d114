# Bug 1158: an edge kept a key too long by the time of a leader whose clocks had stood still

**Found by** a sweep of fresh seeds of the fleet's simulation, in seed 3301186133. It is **not mended**, and no fix has been tried.

**How it shows.** The leader's clocks stop for 5.4 s, just after it has made a key. Edge 0 gives up its fleet time meanwhile, and takes the leader's as that wakes, which is now 5.3 s behind. After a further pause of all three edges, edge 0 uses that key over 25 s after it was committed.

**Likely cause.** This was read from the trace. The leader learns that its clock stood still only much later. [Bug 1031](bug-1031-misled-by-a-leader-that-wakes.md) has an edge refuse a time that is behind its own, but this edge had none left to compare.

**Test.** `no_edge_keeps_a_key_by_the_time_of_a_leader_whose_clocks_stood_still`, which is expected to fail. The checker was not eased.

**Since then.** [Bug 1201](bug-1201-borne-out-by-a-late-count.md) has the cause and the fix.
