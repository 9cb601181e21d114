# Bug 11: `drain` counted copies that could not be read

**Found by** the tester of the core.

**How it showed.** Two disks of three failed every read. `drain` let the third edge go, and replacing its disk lost the title. With the two copies cut to nothing, those edges even said `serving`.

**Cause.** A copy was good until a console's read had failed. The idle probe threw its result away, the look for short files only reopened them, and the count ignored the fault `disk_failing`.

**Fix.** A probe proves its block and notes damage, which starts a scrub and healing. A short file gets its last block probed. An edge whose disk is failing reports all its copies as damaged.
Before it answers a `drain`, `replace-edge` or `remove-edge`, each edge opens its copies afresh and reads two blocks of each past the page cache, for up to a second. An edge whose read hangs does not answer, and so does not count.

**A surprise.** The tester's form with short files still exits 1, because it insists on a refusal. Both copies are now mended within its wait of 15 s, so the drain is safe, and the title survives the new disk.
A second reader ran it with no wait. Both copies had the right bytes when `drain` returned, and with their disks read-only it was refused.

**Cost.** Up to a second more for each check. It is a sample: rot in a block that is not read shows only at the daily scrub, and thousands of copies are not all read.

**Tests.** The edge's `copies_that_cant_be_read_do_not_count_though_no_console_has_tried_them` and `a_copy_that_is_cut_short_is_mended_though_nobody_reads_it`.
