# Bug 875: a bad disk silenced a gateway, or failed requests that did not need it

**Found by** the tester of the gateway, in three forms.

**How it showed.** While the store's disk hung, 28 of 40 requests got a head and then nothing. A disk with no free inodes gave 500 and evicted nothing. One rotten block failed four responses that needed none of it.

**Cause.** Only a lack of room counted as a miss. Each request left a thread waiting for the hung disk, and reads of memory needed those threads too. No read had a deadline. A failed read failed the whole object for good.

**Fix.** Every call that may wait for the disk goes through one `Disk`, which knows how old the oldest is. After 4 s it starts no more. Memory is read with no thread. A response moves to memory if the store fails it, or if it has had nothing to send for 4 s and the disk is to blame, and tries the store again every 5 s. A slice does so too while its title is being checked after a restart, which used to leave it silent. A file that can't be made for lack of room counts as a full disk. A failed read has the other responses open the object again.

Moving every response as soon as the disk is late was weighed and not built. A busy hard disk is often that late, and many homes have one, so their channels would have turned into unicast. For the same reason a request that is no slice still gets 503 while a large title is checked.

**Cost.** A home whose disk has failed takes its titles by unicast, where it got errors. The status page gives 503 while the disk hangs.

**Tests.** `a_disk_that_hangs_costs_only_time`, `a_disk_that_takes_no_more_files_costs_only_unread_titles` and `a_rotten_block_cuts_no_response_that_does_not_need_it`.
