# Bug 1157: an edge that woke served for a moment without its clone's grant

**Found by** a sweep of fresh seeds of the fleet's simulation, in seed 3301110495. It is **not mended**.

**How it shows.** A fleet of two is cloned, and the clone confirms an `unrevoke`. The originals are paused for 14 s, with hidden rollbacks meanwhile. One wakes, is elected again, and serves before it counts that entry as confirmed.

**Likely cause.** This was read from the trace. The originals seem to hold the same entry, since the archive answers their next write with "the same". The read that follows a stall only looks for a conflict, so the leader serves some milliseconds before it has confirmed its own backlog. A console would get a refusal for that long.

**What failed.** The leader stands down as it wakes, so we suspected that its read was used up. Reading again after the next election changed nothing.

**Test.** `no_edge_misses_its_clones_change_after_pauses_and_hidden_rollbacks`, which is expected to fail. The checker was not eased.

**Since then.** [Bug 1202](bug-1202-woken-leader-and-its-backlog.md) mends it.
