# Bug 773: a damaged batch stopped a cold start, however old it was

**Found by** reading the journal for known faults.

**How it showed.** Edges with whole copies did not start after a power cut, though an entry of the same age could be damaged with no such effect.

**Cause.** Only a batch says how many slots it fills. A damaged one looked like one entry and a gap, and a reader checks all from the first gap on.

**Fix.** The slots after a damaged batch count as filled, up to the last 32 that both the archive and the reader have. The leader's round of checks then finds the damage and names it.

**Cost.** A true gap among those slots is filled only once the damaged object is deleted.

**Test.** `a_damaged_batch_that_is_old_stops_no_start_and_is_still_named` failed without the fix. It was not played on the real programs.
