# Bug 886: a slow report of progress failed a publish

**Found by** `an_upload_goes_on_elsewhere_when_its_edge_dies`, once in CI. It did not repeat in 48 runs.

**How it showed.** The publish gave up with the counts of its first report of progress, in which the test stops an edge.

**Cause.** By reading, that report blocked for 30 s, and the publish counted this as time in which the edges had stored nothing. Why the edge took so long to stop is not known.

**Fix.** Time in the caller's report does not count.

**Cost.** None.

**Test.** `time_in_a_report_of_progress_does_not_count_against_the_edges` holds a report up on a simulated clock. It was seen to fail without the fix.
