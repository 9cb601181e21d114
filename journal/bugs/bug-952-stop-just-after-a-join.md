# Bug 952: a download that was stopped just after a join kept that group

**Found by** CI, where `a_stopped_download_leaves_its_groups_and_joins_them_again_when_it_goes_on` failed once. Its output was not kept. On 4 cores beside 16 busy loops of its own priority, the same code failed 2 runs of 100, both waiting for the leaves.

**Cause.** The watchdog was told of a group at the heartbeat after the join. A process that was stopped in between kept the group for as long as it was stopped. A busy machine widens that window, since a process that is waiting for a core is stopped where it stands.

**Fix.** The watchdog is lent the socket and told the group before the kernel joins it.

**Test.** `the_watchdog_knows_each_group_by_the_time_that_it_is_joined`, which fails without the fix. Under the same load, the test on real processes now passes 250 runs of 250.

**Cost.** One more message to the watchdog for each join.

`.ci/run` now ends with the output of each failed test, so that the end of a long log is enough to trace the next one.
