# Bug 1840: a wrong memory stalled a brief download

**What happened.** A line had 100 Mbit/s in one download and 20 in the next. That one, of 16 MB, stopped at 3%, and so did each new try. A tester found it on real programs before any release had it.

**Why.** A download of under 2 s takes its whole remembered line in one step, from no layer. A step that gains nothing goes back to where it began. With no layer there were no samples and no silence, so no state ever ended.

**The fix.** A step to a remembered line is always cut to what was carried. The controller also never rests on no layer while it may hold one. `a_brief_download_corrects_a_wrong_memory_too` tests it.

**Why no test saw it.** The tests of wrong memories all had long downloads, and the simulation's memories are wrong by three times at most.
