# Bug 246: rows went though the sink had not finished

**Found by** the tester of the fixes to the console's files.

**How it showed.** A cancel during the last writes, a `finish` that failed, or a cancel in a second round each cost an application's storage the whole title.

**Cause.** The fix of bug 240 deleted a scratch file that was dropped with all its rows released, taking that for the end of a download that had succeeded.

**Fix.** Only `Scratch::finish` deletes it, which the download calls once the sink's `finish` has succeeded.

**Cost.** A download that fails at its very end leaves its rows, as any other does.

**Tests.** `rows_outlast_the_blocks_that_a_sink_had_yet_to_sync` now also cancels after the last block. Each test that is named fails without its fix.
