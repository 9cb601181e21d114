# Bug 2381: a dead edge's members were put off their channels by the edge that took them

The tester of the edges' limits saw up to 35 members at once leave a channel whose keys they held, after they had found places at a busy edge.

A shard that is out of CPU refuses only first joins, and knows a member of another edge by its `Moved`. The console sent `Join` before `Moved`, so that exception never applied. The edge's own test sent them the other way round. The console now sends `Moved` first, which costs nothing and works with edges of 0.7.

Tests: `a_console_that_has_moved_says_so_before_it_asks_for_its_channel` and `limits/dead-edges-members-are-put-off-their-channels.py`.
