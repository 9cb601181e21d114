# Bug 1: two histories of the log shared entry IDs

**Found by** the tester of the core, with two uses of `continue-without` and one old or empty disk between them.

**How it showed.** An edge that came back served a revoked console for good, with the same term and index as the others. With an empty disk in place of the old one, the edge
that had been left out deposed the fleet, whose own edges then stood down as contradicted.

**Cause.** A fence was the next multiple of 1,000,000 above the terms that answered. Once the only disks that knew of a fence were absent, the same one was picked again, and the same edge led
the same term twice. Raft compares nothing but IDs. A whole restart set no fence at all, so a fleet that was rolled back repeated its terms too.

**Fix.** A restarted edge draws a fence whenever too few edges remember, even if all answer. It is the larger of the clock and the highest term found, plus 22 random bits.
The clock puts it above lost fences, and the random part keeps it new if the clocks went back as well. Two recoveries with the same clock pick the same term about once in four million.

The clock alone leaves a hole: if the earlier fence was drawn with clocks that were ahead, the edge that was left out still has the higher term. A term with an entry had a majority's votes, so a majority
that remembers no such term proves another history. Both sides check this before a call crosses a fence, and the higher side never answers with its term.

**Weighed and dropped.**
- Taking another edge's fence in place of drawing one, as before. An edge that is cut off in the middle of its recovery shows the same fence to a later recovery. Each edge now draws once, above all that it sees, and the highest wins.
- Checking only in the survey after a restart. That misses an edge that was cut off and kept running.
- A hash chain through the entries. It would show the difference, but not say which side is the fleet, and it changes every entry.

**Cost.** Terms have 15 digits after a fleet's first whole restart. A majority that restarts beside a live leader causes one election.

**Tests.** `tests/histories.rs`: `a_fleet_that_is_rolled_back_uses_no_term_again` and `an_edge_that_was_left_out_last_never_takes_over_whatever_the_clocks_said`, and the fence tests in `recovery/survey.rs`.
