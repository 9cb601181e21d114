# Bug 61: a few bad lines closed the backbone to healthy homes

The tester of overload and limits found it. Five bad lines in each of two regions, or one home with ten downloads, had a healthy home refused in most of its downloads, for up to 31 s.

**Cause.** Any eight deaf connections that were a third of a link's consoles jammed it for all. Groups that were too small to jam their own links added up at the root, and connections were counted, not homes.

**Fix.** The deaf must come from six branches of the link, where a branch is a lower link or an identity. Edges share this as 64 bits, one for each branch by a hash, since one home's downloads are spread over edges.
With fewer branches the jam holds only for the deaf themselves. In both cases the healthy home is now refused in 0 of 26 downloads.

Other rules were thought through and rejected. Counting identities at each edge alone fails in a fleet of eight edges. A threshold that grows with the link's rate has no reason, as a fast link can collapse too.
Asking for six branches and doing nothing below that would leave a small crowd on a collapsed link with no help.

**Cost.** If a link collapses, and its consoles are on five lower links or fewer with under eight on each, newcomers are not slowed. Many bad lines in many places, with few healthy consoles beside them, still look like a jam. No edge can tell those apart.

**Tests.** `one_home_or_a_few_branches_jam_a_link_only_for_their_own_deaf_consoles`. The `collapse` trial guards the other side.
