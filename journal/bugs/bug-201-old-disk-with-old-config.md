# Bug 201: an old disk with a config as old went on alone

**Found by** the tester of the core.

**How it showed.** A fleet grew from one edge to three. The first edge came back with a backup from before that, a few seconds before it could reach the others. It led a held fleet of one for good, and confirmed a withdrawal that the other two never heard of.
If all three had restarted, the two good disks never served again.

**Cause.** The fix of [bug 2](bug-2-old-disk-forgets-added-edges.md) asked the edges in the config, but adding an edge installs nothing on the older hosts. We had thought that a hold made the rest safe. But a held fleet has a leader, which writes above a fence and takes commands.

**Fix.** Edges of which none vouches for its log elect no leader until the fleet's own folder has listed the edges, as [founding](bug-84-second-fleet-and-lost-titles.md) now requires too. They then wait for those that their logs never had.
Such a fleet needs that folder anyway, to end its hold. Meanwhile the edges show as held, and tell consoles so.

**What was rejected.** Mending the two histories when they meet. Commands would have been confirmed by the wrong one until then, and it looks much like a fleet that the operator restored on purpose.

**Cost.** After a power cut of every machine, the first command waits for an election, and a named admin can do nothing before the fleet's own folder has been used. With `max_outage` set, a machine that is rolled back by less than that still vouches, and does not wait.

**Test.** `an_old_disk_with_a_config_as_old_does_not_go_on_alone`. Only the tester's two scripts were seen to fail without the fix.

**What failed on the way.** Consoles' receipts were dropped during the wait, as nothing is applied without a leader. They are now checked against the stored log, and queued.
And `a_long_outage_holds_a_fleet_until_its_own_folder_has_spoken_and_up_does_that_itself` waited for a named admin's `list` to be answered by such logs, which is the answer that can be wrong.
It now waits for that admin's `status` to show three held edges, and runs `list` once the fleet's own folder has been used. Its assertions are the same.
`a_held_fleet_that_restarts_wants_its_own_folder_again` also restarts the edges of the held fleet before it resumes, to reach the guard against named admins with a leader there.

**What the tester of the fix found.**

- With one old disk and its fellows empty, they still went on alone, as empty disks stand in for lost ones. They now count towards the quorum that must wait. The test is `edges_may_be_outgrown_if_they_could_elect_and_none_vouches_for_a_log`.
- A queued receipt was lost if the edges restarted before the operator came. Its mark now goes in the witness file. The test is `a_receipt_that_is_shown_before_the_operator_comes_outlasts_a_restart`.
- `add-edge`, as the first command, listed the edge that it was adding, and the fleet waited for that. It now calls the fleet before it changes the folder. Only the tester's script covers this.
- The tests' fleet was called by its owner at every start, so no test showed that a restart needs no operator. It is now called only if a disk, a clock or the boot has changed.

Only the scripts were seen to fail without these fixes.
