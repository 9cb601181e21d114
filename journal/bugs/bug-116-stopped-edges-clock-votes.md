# Bug 116: the wrong clock of a stopped edge still voted

**Found by** the tester of the core, who gave each edge a clock of its own.

**How it showed.** One of three clocks went a day ahead, and the operator drained that edge. Later a second clock went ahead. A console got a title six hours before its release, and `/health` blamed the one right clock.

**Cause.** A silent edge's last reading was carried forward for ever, so that it could settle a dispute between the two that were left. Nobody had asked what it settles when it is the wrong one.

**Fix.** What is worth remembering is the fleet's last answer, and not one edge's vote. Each edge now carries the last settled time forward, and an edge that has been silent for 3 s counts for that.
The same memory decides between two middle clocks, which mends most of [bug 118](bug-118-two-clocks-refuse-good-tokens.md).

**What was rejected.** Forgetting a silent reading that disagreed with the median. That leaves two clocks and no judge, so the second fault would refuse good tokens in place of breaking an embargo.

**Cost.** None was found. Two clocks that go wrong within 3 s of one stopping still count as a majority, for those 3 s.

**Test.** `the_wrong_clock_of_an_edge_that_has_stopped_helps_no_other_wrong_one`.
