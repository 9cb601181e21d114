# Bug 252: rows went before a retried `finish`

**Found by** the tester of the fixes to the console's files.

**How it showed.** A C application's `finish` failed, and failed again in a retry that listed every block. The blocks had never been synced, and the rows were gone, so the whole title came again.

**Cause.** The C library deleted leftover rows in `open` if every block was held, which the fix of bug 246 missed. The Rust library's guide advised the same.

**Fix.** They go after `finish` has succeeded, and the guide says so.

**Cost.** None.

**Tests.** `the_rows_of_a_storage_that_holds_every_block_stay_until_it_has_finished`. It fails without the fix.
