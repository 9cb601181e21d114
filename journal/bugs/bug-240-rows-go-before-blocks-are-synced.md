# Bug 240: rows went before their blocks were synced

**Found by** the tester of the console's files, by reading the fix of bug 45.

**How it showed.** An application's own storage lost power after its last block and before it had synced. The next download fetched the whole title again. Most generations are decoded in a download's last moments,
so a few seconds of unsynced blocks can stand for hours of rows. A relay syncs its copy only at the end, and had the same window.

**Cause.** A `ScratchFile` dropped a generation's rows as soon as `write` had returned for its last block. Only the file sink waited for a sync. The documents told applications to sync blocks as they come, which
only a sync inside every `write` would have met.

**Fix.** A `ScratchFile` keeps released rows until the sink's `finish` has returned. They go sooner, oldest first, only if their disk has less than a sixteenth of the title free. A crash after the last block can now leave rows beside
a sink that lacks nothing, so those are deleted at the next download, unless they are another version's.

**What was rejected.** A `sync` callback would be exact, but leaves every program that is already built, and every sink that omits it, as unsafe as before. Keeping rows for a fixed time guesses when the application syncs.

**Cost.** With an application's own storage, rows and blocks together can take twice the title near the end, where the disk has that room. The scratch file's own peak is unchanged, and a relay already set that room aside.

**Tests.** `rows_outlast_the_blocks_that_a_sink_had_yet_to_sync` and a new seeded mix for an application's storage, which both fail without the fix. `rows_that_were_decoded_make_way_before_any_that_are_needed` and `only_the_finished_objects_leftover_rows_are_removed` guard what the fix adds.

## On a tight disk

Where the disk could not hold both, rows still went without a sync, and the manual asked the application to sync as it went. That was a bug, since the library can do it: a disk that blocks are filling is the disk that they are on.
It now syncs that file system before each generation's released rows go.

**Cost.** One `syncfs` for each generation, on a tight disk only, which also waits for other programs' writes. It was not timed.

**What no library can do.** It can't sync what an application holds in memory, or has put on a disk that the library does not know of.

**Test.** `on_a_tight_disk_a_sinks_blocks_are_synced_before_their_rows_go`, which fails without the fix.
