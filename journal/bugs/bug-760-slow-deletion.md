# Bug 760: edges that were deleting slowly destroyed titles that had been published again

**Found by** the tester of the fleet's core.

**How it showed.** After 64 withdrawals on disks that took 0.6 s a file, 14 titles were published again. About 35 s later the edges deleted them, and up to four were lost on every edge.

**Cause.** The list of copies to delete kept the verdicts from the start of its step. The check under the lock used those too.

**Fix.** Each deletion asks afresh what the fleet needs, once it holds the lock that a publish needs. A step also stops deleting after half a second, so new titles are filled meanwhile. An edge with lost changes to propose again frees nothing.

**Cost.** One pass over the catalogue for each deletion.

**Test.** `a_copy_goes_by_what_the_fleet_needs_when_its_turn_comes`. It checks the new function, since the loss itself takes 35 s on a slow disk, which was played on the real programs.
