# Bugs 1041, 1220 and 1221: an edge dies while a change of voters waits

**Found by** the tester of the fixes to the fleet ([bug 1041](bug-1041-what-the-last-tester-of-the-fleet-left.md)). The other two came from looking for the same mistake in the other changes of voters.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 1041 | A removal waited for the archive, another edge of three died, and the archive's return stopped the fleet. | The voters had not changed, and the group still had its quorum. But the catalogue left the removed edge out of its voters, so the senders counted a majority of another set, and refused every console. | The catalogue lists an edge for as long as it votes. |
| 1220 | The dead edge was then removed too. If its number was the higher, neither lost its vote. | The leader always began with the lowest removed voter, though it needed that vote for the step. | A removed voter that is down goes first. |
| 1221 | The archive failed just after the entry "old and new", and a new voter died. The fleet served on by its old seats, but no change came into force again, even with the archive back. | Nothing is in force or confirmed without most of each set. By reading, `continue-without` would have refused too, as the group had a quorum. | The leader calls the change off with the entry "old", and the group never seats the new set. |

Calling it off is safe since the group has only had the old seats, and a cold start needs most of the old set whichever of the two entries its chain ends with.

**Cost.** One more entry when a change is called off. It is an ordinary entry of voters, which 0.5 reads.

**Tests.** `a_removed_edge_is_among_the_catalogues_voters_until_its_vote_has_gone`, `a_dead_edge_can_be_removed_while_it_holds_up_the_removal_of_another` and `a_change_of_voters_that_waits_for_the_archive_is_called_off_if_its_voters_die` each failed before the fix.
On the real programs, the tester's `returning-archive-strands-a-removal.py` plays bug 1041. `dead-edge-is-removed-behind-a-removal.py` swaps the two edges for bug 1220, and demands a download after each step. Both failed before, and must pass. Bug 1221 was shown only in the simulation.
