# Bug 324: a `drain` that was paused acted on locks that had lapsed

**Found by** a tester's reading of the commands, and then shown on the real programs.

**How it showed.** `drain 0` was stopped for 12 s just after its check. Another operator drained edge 1 meanwhile. The first then went on, exited 0, and left one edge of three.

**Cause.** The locks end with their connections after 8 s of silence, and the step used a new connection.

**Fix.** The command connects for its step, and then asks each edge that gave it a lock a question on that lock's connection. If any fails, or the locks are near their time limit, it takes them again and repeats its check.
An edge keeps a lock for 4 s after its connection is lost, so that the step's connection is gone too before another command gets it.

A certificate is revoked by writing to the folder, which no connection guards. The locks are checked just before that, so only a pause between those two moments gets through.

**Cost.** One round trip for each step. A command that is killed keeps others out for 4 s longer.

**Test.** `a_step_whose_locks_have_lapsed_checks_the_fleet_again`.
