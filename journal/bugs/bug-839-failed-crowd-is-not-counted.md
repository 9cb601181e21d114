# Bug 839: a crowd that failed was not counted, and some counts were never taken back

**Found by** the tester of a fleet under a crowd, and in the journal.

**How it showed.** 30 s after 3,000 downloads had failed on one edge, the count was 0. A console that returned stayed counted if its edge had restarted. After a pause of an edge, Prometheus counted a completion twice.

**Cause.** An edge asked about 60 departures a round, in one circle, and counted one only after its seventh turn. It saved only sums. It counted a repeated completion first and took it back later, which a counter can't do.

**Fix.** Departures that are not counted yet have a queue of their own, keep their places until they are, and go 960 a round. None is dropped uncounted. Up to 10,000 are saved with the sums, which also counts those that ended just before a drain. A repeated completion is in `status` at once, and reaches the metrics only when it can no longer be taken back.

**Cost.** While a crowd fails, an edge sends each other edge up to 40 kB/s of questions, where it sent 2. Completions that were reported twice reach Prometheus 10 minutes late. The histogram of times still keeps a repeat.

**Test.** `a_crowd_that_fails_shows_as_soon_as_one_console_would` and `a_console_that_returns_after_its_edge_has_restarted_leaves_the_count`.
