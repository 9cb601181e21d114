# Bug 1282: a `status` just after a seeding left the alert of lost changes on for a day

**Found by** `the_folder_shows_and_mends_a_rollback_of_the_archive_together_with_every_edge`, which failed in both of two runs beside four other tests on two cores.

**How it showed.** `seed-archive --from folder` had mended a loss, and `status --wait` exited 0, but `tidecast_lost_changes` stayed 1.

**Cause.** An edge hears of the new archive up to a second before it has that archive's entries. A `status` in between still finds the loss, and the edge held that against the new archive.

**Fix.** The finding names the entry that the fleet lacks, and ends once the edge has it.

**Cost.** While a finding stands, an edge looks that entry up five times a second.

**Test.** The same test. It shows the fault only when its `status` falls in that second. With the fix it passed 8 runs of 8, six at a time on two cores.
