# Bug 2320: an edge that was cut off made a release that had been called off

**Found by** a tester, who cut one edge of three off 0.7 s before a branch's move to a preload, and called the move off 0.1 s later. The player who waited at that edge got the preload's key. The command exited 0, and `list` showed the build as held.

**Cause.** An edge serves for 2 s after its last quorum read, and it made releases and moves by its clock alone. So an old catalogue did not merely go on as it was, but granted something new. `reschedule` and `withdraw` had the same gap.

**Fix.** A release or a move takes effect at an edge only once it has applied a quorum read that it asked for at or after that time. [The design](../releases-wait-for-a-read.md) has the options and the cost.

**Tests.** `releases.rs` in the sender's tests, on a virtual clock, and `studio/called-off-release-gets-out-at-a-cut-off-edge.py`.
