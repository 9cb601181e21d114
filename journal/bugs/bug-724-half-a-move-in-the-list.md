# Bug 724: `branch list` showed half of a move

**Found by** the record of commands under wiped disks.

**How it showed.** The list had a branch on its old build with no coming move, which no order of the commands gives.

**Cause.** A move calls the coming one off at once, and is itself made once it is confirmed. The list came from the served catalogue, which is between the two meanwhile.

**Fix.** It comes from the confirmed state. If players already get another build than that names, the edge waits up to 4 s for the archive, and then lists what they get.

**Cost.** In an outage, the list shows a move that was called off until its time.

**Test.** `the_list_of_branches_has_all_of_a_move_or_none_of_it`. It was seen to fail without the fix.
