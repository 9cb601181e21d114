# Bug 1128: an interrupted `add-edge` undid a later one

**Found by** the tester who kept a record of commands under faults.

**How it showed.** An `add-edge` that named a site was interrupted while its edge was paused. It landed after `add-edge --voter` had exited 0, and the voter served again.

**Cause.** The guard against old commands did not know an edge as something that edits contend for. The command also took its stamp only after it had read the settings that it keeps.

**Fix.** An edge's description is guarded like a title or the map, and the stamp comes first.

**Cost.** Of two such commands that overlap and differ, one exits 1. A leader that runs 0.5 has no such guard.

**Test.** `a_delayed_description_of_an_edge_does_not_undo_a_later_one`. The tester's script was seen to fail without the fix, and passes with it.
