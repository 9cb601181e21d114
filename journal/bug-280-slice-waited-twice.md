# Bug 280: A cache's second client heard nothing for 10 s

Found by running the cases of earlier releases again. It came with the fix of [bug 74](bug-74-gateway-was-silent.md), and was never released.

**How it showed.** nginx cached slices of 1 MiB in front of a gateway, and its second client timed out at the eighth, in four runs of four.

**Cause.** A slice is fetched by unicast once it has waited 5 s for channels. That was counted from the response's head, which now waits up to 4 s for a first byte. So a slice took over 9 s.

**Fix.** The 5 s run from the request, as its other waits do, and they also end during the wait for the first byte. The case passes.

**Cost.** None.

**Test.** `a_slices_wait_for_its_first_byte_counts_toward_its_wait_for_channels`. It reads a new line of the log, so it was not run on the old code.
