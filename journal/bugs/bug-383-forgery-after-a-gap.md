# Bug 383: a late forgery could pass just after a console joined again

Seed 9101003 of the simulation's `faults` found it, while [bug 382](bug-382-collapsed-links.md) was being fixed. No wrong byte could reach the application, but the row would have spoiled a generation.

**Cause.** A forgery under a key that is already public is known only by its lateness, against the packets just before it. After a gap, those were from before the console left, when its queue was full. On the empty line, a forgery then seemed on time.

**Fix.** After a gap, a packet is also compared with the four that follow it, as the first packets of a download already were.

**Cost.** Early forgeries can cost one more run of true packets after each gap.

**Test.** That seed failed without this fix and passed with it, on the build of that moment. A seed's luck changes with any other change, so the test is `a_late_forgery_does_not_pass_for_a_packet_of_the_queue_that_emptied_in_a_gap`.
It fails if there is no look ahead after a gap, or if the gap is not noticed. `the_delay_is_not_fresh_for_the_first_run_after_a_gap` fails in the second case too.
