# Bug 266: a member's wanted ranges waited at an edge that was cut off

The audit's `sdk-5` found it. A download got no wanted block for 10.9 s, from 1.5 s after an edge was cut off from its peers until the cut healed.

**Cause.** An edge that may have missed a change sends no unicast, and keeps its members. It sent one away only when that complained, and a member does not complain while its channel brings rows.
The drill does not record each download's edge, so this rests on the times and on the test below.

**Fix.** Such an edge also refuses a member whose fetches have waited for 2 s. The member keeps its channel while it finds another edge.

**Cost.** While a whole fleet has no leader, members that are fetching ranges or their hash list look for another edge after 2 s. That load was not measured.

**Test.** `an_edge_that_may_have_missed_a_change_sends_away_a_member_whose_blocks_have_waited`. One run of `sdk-5` was clean with the fix, but so was one of two without it.
