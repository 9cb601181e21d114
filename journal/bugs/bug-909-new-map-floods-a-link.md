# Bug 909: a new map flooded a full link

**Found by** the tester of crowds.

**How it showed.** With 12 edges, lowering a link from 20 to 19 Mbit/s sent it 71 for a second.

**Cause.** Each map began with an empty table, so each edge took the whole link for its own.

**Fix.** A link takes over what the other edges last said of the link of that name, and its estimate of room if its rate is the same. A new link presumes as many edges as any link had, until they have spoken. The busiest second now has 21 Mbit/s.

**Cost.** A new link's unicast can be low for those first seconds. A jam is still found anew.

**Test.** `a_new_map_does_not_give_each_edge_the_whole_of_a_full_link`.
