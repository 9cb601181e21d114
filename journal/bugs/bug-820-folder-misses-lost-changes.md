# Bug 820: the fleet's folder did not always show that the fleet had lost changes

**Found by** the tester of backup and recovery.

**How it showed.** After a rollback of the edges with their archive, `status` exited 0 if the newer folder was read-only, or if the lost change was `remove-edge`. A change that did find the loss printed a warning and exited 0.

**Cause.** Comparing the histories was part of saving the copy, and each command had to remember to ask for it.

**Fix.** Every change ends in one wrapper, which compares without opening the copy for writing. It compares last, so that a ban still reaches a fleet that has lost others, and a loss outranks exit code 3. While the archive is down, the fleet has no confirmed entry to compare with, so its next unconfirmed one is tried and not kept. A fleet that has lost changes never overwrites the folder's list of edges.

**Cost.** Changes of edges and certificates ask every edge for a brief report before and after, which takes 0.4 s each time while one is down.

**Test.** `every_change_and_a_read_only_status_fail_on_a_fleet_that_has_lost_a_removal`.
