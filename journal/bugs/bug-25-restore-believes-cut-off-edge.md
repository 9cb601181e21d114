# Bug 25: `restore` believed a cut-off edge of the old history

The tester of the operator's commands rolled two edges back, and left the third cut off from them with a withdrawal in its log. `restore` listed the titles, got the third edge's answer, and took the withdrawal for done.

Listings now need a majority (bug 12), but `restore` no longer looks at one. It sends every ban whose mark the log lacks, and the log decides. That has no cost. The tests in `restores` restore with no view of the fleet but its marks. Bug 22 has the design.
