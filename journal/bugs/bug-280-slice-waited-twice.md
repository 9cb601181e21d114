# Bug 280: A cache's second client heard nothing for 10 s

Found by running the cases of earlier releases again. It came with the fix of [bug 74](bug-74-gateway-was-silent.md), and was never released.

**How it showed.** nginx cached slices of 1 MiB in front of a gateway, and its second client timed out at the eighth, in four runs of four.

**Cause.** A slice is fetched by unicast once it has waited 5 s for channels. That was counted from the response's head, which now waits up to 4 s for a first byte. So a slice took over 9 s.

**Fix.** The 5 s run from the request, as its other waits do, and they also end during the wait for the first byte. The case passes.

**Cost.** None.

**Test.** `a_slices_wait_for_its_first_byte_counts_toward_its_wait_for_channels`. It fails if a slice's wait outlasts the wait for its first byte.

## A slice got 503

Found by the tester of the second fixes to the gateway. One client read 120 MiB through nginx on a line of 20 Mbit/s, and was cut off at 16 MiB.

**Cause.** The download had used up its budget for hurried blocks, so a slice's first block got only what the channels left. That took over 9 s, which gives a 503 since bug 74, and nginx does not retry a slice.

**Fix.** While a slice has had no first byte for 5 s, its title leaves its channels. The case passes, also with four clients, and on 10 Mbit/s.

**Not done.** Wanting each slice's first block at once would fetch a title of small slices by unicast alone.

**Cost.** The channels stop until that block has come.

That pause did not reach another title's channels. The fix of [bug 287](bug-287-slice-beside-another-title-gets-503.md) replaced it and its test.
