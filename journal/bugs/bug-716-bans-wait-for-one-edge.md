# Bug 716: `withdraw`, `reschedule` and `token-key remove` waited for an edge that was cut off

**Found by** the testers of access and of the known issues.

**How it showed.** With two edges of five just cut off, such a ban took 8.5 s to reach the fleet, and promise 4 allows 5 s.

**Cause.** Only `revoke` asked every edge. Other calls went to the first that said it was ready, and each could wait there for 4 s.

**Fix.** `Request::is_urgent` lists every call that may take access away, and the reads that come before one. `ask_fleet` sends those to each edge as soon as it is ready. The last block then came 0.4 s after the commands began.

**Cost.** Each such call is handled by every edge, under one stamp, so it still makes one entry.

**Test.** `tests/known-issues/clients/revoke-waits-for-a-cut-off-edge.py` now withdraws and puts off titles too, and fails with 0.5.
