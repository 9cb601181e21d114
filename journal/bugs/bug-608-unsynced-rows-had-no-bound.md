# Bug 608: a power cut on a slow disk cost most of a download

**Found by** the tester of the console.

**How it showed.** It cost over 330 of 420 MB, where the manual allowed 71.

**Cause.** Rows went to the page cache, and the thread that synced them held nothing back.

**Fix.** A slow disk takes no more rows while 1 MiB for each generation is written and not synced. No disk takes more while a sync has run for over 2 s.

**Cost.** The download now goes at the disk's pace, where the page cache used to hide it.

**Test.** `a_slow_disk_is_never_given_more_unsynced_rows_than_a_power_cut_may_cost`.
