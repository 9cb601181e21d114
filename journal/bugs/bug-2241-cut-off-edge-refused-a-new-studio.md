# Bug 2241: an edge that was cut off refused a new studio

**Found by** a tester of the history. One edge of three was cut off, and a studio was then issued in place of a revoked one whose names it overlapped. Half of its commands failed with "the fleet has another studio whose names overlap".

**Cause.** Each edge judged a studio by its own state, however old, and a command takes the first refusal as final.

**Fix.** An edge that would refuse a studio first catches up with a majority, and then judges again. If it can't, it answers that it is not ready, and the command goes to another edge. A studio that is admitted waits for nothing new, so its calls that must work in an outage still do.

**Cost.** While the fleet has no majority, a studio that has truly lost its names is told of the outage, and not of that.

**Test.** `cut-off-edge-refuses-a-new-studio.py`.
