# Bug 1520: a console aborted after its fleet's epoch numbers fell

**Found by** running the scripts three to a core. `download-hangs-when-epoch-numbers-fall.py` then failed in four runs of four, one of them with its old harness. It passes on idle cores.

**Cause.** Each layer remembers the channel's total of holes as of its last skip notice. When epoch numbers fell, the channel's total went back to zero and the layers' did not. The next notice subtracted the larger from the smaller, and the console panicked. Only a sender that has paused sends such notices, so it took a busy edge.

**Fix.** A recount forgets when the last packet was due, and keeps the total. A saturating subtraction would have hidden the next pauses up to the old total. `a_pause_is_excused_after_a_recount_as_it_was_before` was seen to panic without the fix.
