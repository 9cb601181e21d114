# Bug 264: wanted ranges waited for the first climb to end

The audit's `sdk-5` found it. Two capped downloads that kept asking for ranges got no block for 10.7 s, and many others for 3 to 6 s.

**Cause.** Layers make room for wanted ranges out of the line's measured rate. From the first channel packet until the first climb ended there was no such rate, so ranges got only the margin of 0.5%. That fits the shorter waits. The longest came back after this fix, and were [bug 266](bug-266-ranges-wait-at-a-stale-edge.md).

**Fix.** Until the line is measured, ranges get up to half of the slowest line on sale, on top of the layers. Under a cap, the layers leave them that much of it.

**Cost.** A climb that ends meanwhile takes the line for that much slower, until its next probe. That was not measured.

**Test.** `a_range_that_is_wanted_during_the_first_climb_does_not_wait_for_its_end`. Its range took 2.4 s before the fix, and takes under 1.5 s now.
