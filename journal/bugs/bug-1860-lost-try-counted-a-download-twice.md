# Bug 1860: beside an edge of 0.6, a lost try counted a download twice

**Found by** a tester of the new passes.

**How it showed.** In a fleet that still had an edge of 0.6, four downloads ended by their passes and their answers were lost. `status` counted more than four.

**Cause.** While such an edge runs, an edge that gets a repeated report asks the others whether they have had the try before it. That is sound only if no try is lost between two that arrive. Tries by a pass are single datagrams, and some go to dead or old edges.

**Fix.** An edge asks about each of the 16 tries before its own. An edge of 0.6 still asks about only one, so newer edges also answer for the 16 that could follow a try that they have had. Of all the tries that arrive, the earliest counts, even if a later one overtakes it at the same edge.

**Set aside.** The console could number only its tries on connections. Two tries by a pass would then have one name, and each edge would leave the count to the other.

**Test.** `beside_an_edge_of_0_6_a_report_counts_once_whichever_of_its_tries_arrive`, and `tests/regressions/counts/download-that-ends-by-pass-counts-twice-beside-0.6.py`.
