# Bug 1097: in a full fleet, a gateway that missed a second cut its response

**Found by** the tester of connectors.

**How it showed.** A gateway was stopped for 1.5 s. About 20 s later it cut its response because the edge was full, though its download still had a place.

**Cause.** Since [bug 872](bug-872-woken-gateway-serves-a-withdrawn-title.md), no key or block renewed an answer from before a pause. Only a question did, which needs a second place.

**Fix.** What may have waited in the socket counts as older by the length of the pause, and what came later counts in full. That is a block 3 s after the waking, or a key that ends too late to have been sent before then.

**Cost.** None was found. The script of bug 872 still passes.

**Tests.** `a_download_that_is_served_after_a_pause_keeps_its_answer_good_with_no_question` and `a_key_that_may_have_waited_out_pauses_ends_that_much_sooner_however_late_it_is_told`. They were written with the fix. The tester's script failed without it, and passes.
