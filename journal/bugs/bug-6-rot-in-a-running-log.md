# Bug 6: rot in a running edge's log got a fresh checksum, or aborted the edge

**Found by** the tester of disks and installations in the field.

**How it showed.** One bit of a revoked identity rotted. After more changes and a restart, that edge served the console. Zeros over the file made the edge abort.

**Cause.** redb checks its pages only as it opens. Later it reads a page back unchecked, changes it and writes it under a new checksum, or panics on what it finds.

**Fix.** Each stored value now ends with a checksum of itself and its key (format 4). That catches the first fault at the next start, but not the panic, which can't be caught in a build that aborts.
So redb also gets a file that remembers a checksum of every page, and answers a read of a changed page with an error. The edge has the whole log in memory, so it then writes a new file and carries on.
After any error it checks that the file it opens again has its last write, since redb falls back to an earlier commit without a word.

**A mistake on the way.** The count of writes was stored as `stamp`, a name that 0.2 had used for something else. Every log of 0.2 then looked damaged, and was set aside. The test that opens 0.2's files caught it before it landed.

**Cost.** Eight bytes for each value, and a checksum in memory for each page. A log that 0.4 has opened can't be opened by 0.3. Rot that 0.3 had already put under a new checksum can't be found.

**Tests.** `a_file_that_is_damaged_while_its_edge_runs_is_written_again` and `a_value_that_has_changed_under_a_good_page_checksum_is_not_believed`.
