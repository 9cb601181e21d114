# Bug 913: an edge that could not start blocked every ban

**Found by** the tester of the fixes to long lists. [Bug 885](bug-885-edge-that-cannot-start-blocks-bans.md) has how it showed, and a first try.

**Cause.** Two places kept a dead edge's limit for ever. One was the leader, and the other was the edge that takes the call, which the first try missed.

**Fix.** An edge tells the leader whether it is still starting, and its limit counts only once it has held the history. So one that is restarted in a loop never counts. Both places forget a limit after 30 s of silence.
An edit of up to 4 kB may use the margin, so single bans pass even beside a running edge that has no room for lists.

**Cost.** A limited edge that is down for over 30 s can be outgrown meanwhile. It then says so as it starts.

**Tests.** `an_edge_that_could_not_start_under_its_limit_blocks_no_list`, `a_large_edit_must_fit_beside_the_crowd_of_each_edge_that_runs` and the script `edge-that-cannot-start-blocks-every-ban`.
Only the script was run without the fix, and it failed.
