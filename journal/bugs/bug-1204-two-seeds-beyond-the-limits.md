# Bug 1204: the fleet's simulation misjudged two of the manual's limits

**Found by** a sweep of fresh seeds ([bug 1159](bug-1159-seeds-that-the-stricter-checker-fails.md)). The simulation keeps its faults within the [limits of recovery](../../docs/operators/backup.md#limits), and two seeds crossed one unnoticed. No limit was added or reworded. The product did not change for either seed: both pass because the simulation now keeps within those limits, and the product would do the same again.

## Seed 3401108259: a second history

**How it showed.** The archive went back, all seven edges crashed 50 ms later, and three came back from a backup in which they were most of five voters. The other four were still off when those began a group.

**Why no edge can tell.** The three have the disks, the configs and the archive that they would have after a power cut at that backup, with two of five still off. That fleet must start. The limit reads: "If the archive is rolled back or seeded while no edge that has a later change is in reach, the fleet can't tell".

**Cause.** If former voters could start a group, the simulation keeps one later edge in reach. It looked for former voters only on the disks as they were before the fault.

**Fix.** It also looks at the history that each machine would start from after it. Such a fault is then drawn only if a later edge runs, and no fault of the network or power cut is under way. Until the archive is whole again, none of those begins, and that edge is not stopped.

**Test.** `former_voters_that_are_restored_with_the_archive_need_one_later_edge_in_reach` plays the story. Any one later edge keeps the ban, and with none it returns with those edges. `former_voters_that_ignore_the_one_copy_in_reach_lose_a_change` is a planted breach.

## Seed 3401136850: an old key

**How it showed.** The only voter's clocks all stopped for 14 s. A second edge was being given a vote, and restarted meanwhile, so it had no time of its own.

**Why no edge can tell.** The entry that adds the vote was not confirmed, so the first edge held the only seat. It gets what it would if the other had restarted with no pause. The limit reads: "If most voters are paused together and none of their clocks shows it, they go on with the keys that they held".

**Cause.** The simulation has a hardware clock show such a pause. It counted the voters of the last entry, and not the seats.

**Fix.** It counts the seats too.

**Test.** `an_edge_of_a_growing_fleet_that_trusts_its_own_time_keeps_a_key` is a planted breach.
