# Bug 263: an edge whose certificate was once refused was never tried again

The tester of clients found it by reading the code.

**Cause.** A download kept its rejection of an edge for ever. If that edge's certificate was renewed, or the edge upgraded, and the others then died, the console waited beside a running edge. Rejections from different hours could also add up to a failure.

**Fix.** Rejections end after a minute. A download still fails if it rejects every edge within one.

**Cost.** While a console searches, it makes one more handshake a minute with each foreign edge.

**Test.** `an_edge_that_was_rejected_is_tried_again_after_a_minute`. It was not run on the real programs.
