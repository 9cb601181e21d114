# Bug 46: blocks kept for root counted as room

**Found by** the tester of the clients, and by the tester who ran the product as it is run in the field.

**How it showed.** An ordinary user on a default ext4 downloaded until the disk was full before being refused. With 50 MiB for a title of 40, every run received everything and then failed.

**Cause.** Room was `f_bfree`, which includes the 5% that ext4 keeps for root. So the rows were never dropped to make way for their blocks.

**Fix.** `Room` counts `f_bavail`, and no more than the user's and the group's quota leave. One function, `Room::plan`, chooses channels, unicast or refusal from that. Since no count is exact, a write that
finds the disk full also drops rows and tries again.

**Cost.** Root no longer gets to use the reserved blocks for a title.

**What is left.** The reading of quotas has not run against a real one, for lack of a kernel with a quota format. Where the call fails, it changes nothing.

**Tests.** `blocks_that_are_kept_for_root_are_no_room`, and the tight disks of the seeded test. The first fails with the fix taken out.
