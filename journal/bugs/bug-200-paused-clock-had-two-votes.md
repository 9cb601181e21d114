# Bug 200: with an edge down, a paused or slewed clock ruled its own edge

**Found by** the tester of the core.

**How it showed.** One edge of three was dead. Another was paused for 20 s with its clocks, and then served a token that had expired. With its clock slewed 6 s ahead instead, it released a title 6 s early.

**Cause.** The dead edge counted for the last settled time ([bug 116](bug-116-stopped-edges-clock-votes.md)), which each edge carried forward by its own boot clock. A step leaves that clock alone, but a pause or a slew moves it with the wall clock.
So the wrong machine had two votes of three.

**Fix.** A silent edge counts for the median of the running edges' memories. If two memories disagree, the time lies between them. A memory is also left alone while it is within 250 ms of the settled time.
Before, it was set to the earlier bound at every look, so a clock that slowed gradually would have dragged the other edge's memory along.

**Cost.** In that state a release is late by the clocks' difference, and both edges show a clock fault. If the right edge's machine then restarts too, the only memory left is the wrong one, which looks just like a machine that has booted with a wrong clock.
That was [bug 320](bug-320-one-memory-settled-the-time.md).

**Test.** `with_an_edge_down_a_paused_or_slewed_clock_settles_nothing`. Only the tester's two scripts were seen to fail without the fix.

**What failed on the way.** The first fix took the two bounds from two looks at the readings. One that arrived in between could put the later bound first, which panicked in one of 400 runs of a test.
`readings_that_arrive_meanwhile_never_cross_the_bounds` was written with that fix, and was not run without it.
