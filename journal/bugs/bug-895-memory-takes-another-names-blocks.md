# Bug 895: a gateway's memory went by another name's block size

**Found by** the tester of connectors, by reading. It was not shown on the real programs.

**Cause.** Two names of the same bytes share one stored object, and their blocks can differ in size if the map changed between their publishes. A response that moved to memory brought the stored object's layout to its own name's download. Memory could then drop the block that it was waiting for, and never get it again.

**Fix.** Memory takes the block size from its download's offer.

**Cost.** None.

**Test.** `it_keeps_a_wanted_block_that_is_larger_than_those_of_another_name`.
