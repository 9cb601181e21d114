# Bug 423: an edge with a bad disk put off a hold for ever

**Found by** the tester of the core.

**How it showed.** One of three edges ran with a read-only disk, and another's machine restarted. `continue-without` and `restore --resume` both failed.

**Cause.** Before it holds the fleet, a leader waits for every edge that answers pings, as that edge may yet vouch for its disk. One that can't sync a vote never reports.

**Fix.** It waits for 10 s, which is as long as a vote may take. `continue-without` waits that much longer for a leader.

**Cost.** A disk that stalls for over 10 s at that moment can cause a needless hold.

**Test.** `an_edge_whose_disk_hangs_does_not_put_off_a_hold_for_ever`.
