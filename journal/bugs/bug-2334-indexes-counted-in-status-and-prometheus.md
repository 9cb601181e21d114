# Bug 2334: indexes still counted as downloads in `status` and Prometheus

**Found by** reading, when we checked whether the fix of [bug 2150](bug-2150-wrong-reports.md) covered its whole kind. It had taken indexes out of the log and the report. A link's COMPLETED, `link_completed_total` and the index's own row still rose with every install and every check for an update. The report also still counted the indexes in the logs that 0.7 wrote.

**Cause.** Every finished fetch was counted, and each reader filtered for itself.

**Fix.** A session knows from its admission whether its title is an index or a preview, and such a one makes no record. So no count, link or log has it. Its failures still count, and `watch` weighs them against the downloads of its build, or one failure would be "1 of 1". The report skips the indexes that 0.7 logged.

**What is left.** The sums that 0.7 made keep their indexes.

**Tests.** `a_builds_index_counts_on_no_link_once_it_is_fetched_but_does_if_that_fails` and `an_indexs_failures_are_weighed_against_the_downloads_of_its_build`.
