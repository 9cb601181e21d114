# Bug 776: an edge that could not read the archive got a vote, and nothing was confirmed any more

**Found by** the tester of the operator's tools.

**How it showed.** `add-edge` from a folder that had missed a move gave the new edge the old place. A fleet of one then needed that edge to confirm anything, even its removal.

**Cause.** The leader did not ask whether an edge reads the archive before it gave it a vote. The command did not look whether its archive had moved.

**Fix.** An edge is fit for a vote once it has found, in its own archive, the last entry that was confirmed when the leader first heard it. So an old copy does not count either. `add-edge` and `replace-edge` refuse if the folder's archive is marked as moved.

**Cost.** In a fleet with nine voters, a new edge may wait 10 s more for a vote. Those two commands wait up to 4 s for an archive that hangs.

**Test.** `an_edge_gets_no_vote_until_it_has_read_the_fleets_archive` failed without the fix. `edge-is-added-with-an-archive-that-has-moved.py` shows the command.
