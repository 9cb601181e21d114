# Bug 1062: the seeded test of "verified" drew no failed write

**Found by** a check of that test against the faults that it was to draw.

**How it showed.** It drew lost writes, replaced paths and power cuts, but no write ever failed. It also cut the power after every try, so no try met a page cache that still had what the disk had refused.

**Fix.** Its disk is now thin, and can fail the writes to a file's data. Sixteen more seeds draw those failures, tries that follow each other with no cut, and a path that is replaced after the last read. The first sixteen seeds draw what they did. The new seeds found no fault in the sinks.

**Cost.** The test takes twice as long.

**Test.** `a_file_that_is_called_verified_is_on_the_disk_whatever_befell_its_download`. It was seen to fail with each of these planted in turn: a read from the page cache, the same with only the new seeds and no lost write, no sync of the file or its folder, and no last look at the path.
