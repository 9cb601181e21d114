# Bug 202: a title was lost while its copy was unchecked or its disk was not mounted

**Found by** the tester of the core, by reading.

**How it showed.** With the only edge's disk of titles unmounted for 24 s, `get --wait` ended with `Lost`. The other half was not tried on the real programs.

**Cause.** Two more kinds of the ignorance of [bug 9](bug-9-intact-title-called-lost.md). Files that had gone with their mount were taken for deleted, and a new copy was begun on the disk below.
And a copy that was cut short is checked from its start, during which its edge said that it lacked every block that the check had not reached.

**Fix.** If the store's folder is gone and its nearest parent is on another device, every use of it fails, so the title is only unavailable. An edge that is asked for a block that it has not counted in reads it, and sends it if it proves.

**Cost.** An edge that is filling reads and hashes one block for each request that it declines. An edge whose disk is swapped for an empty one under it may need a restart, and says so.

**Tests.** `a_title_is_not_lost_while_its_disk_is_not_mounted` and `a_copy_that_was_cut_short_gives_blocks_that_its_check_has_not_reached`.
