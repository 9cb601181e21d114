# Bug 780: after a move, a fleet with no voter to spare stopped from its first restart until its last

**Found by** the tester of recovery.

**How it showed.** With two of three voters up, the first restart needed a cold start. The other voter's config still named the old place, so it could not take part.

**Cause.** An edge used only the place in its config.

**Fix.** It follows the old place's mark, if it has heard of that mark's ID. An edge that was restored from before the move has not, and still stops. Each request begins at the configured place, so the loss of that shows at once and not at the next power cut. If the old place is lost, no mark leads the way, and the archive is down for each edge until it is installed again.

**Cost.** Until then each request takes four more round trips, and the edge shows no fault to remind the operator.

**Test.** `two_of_three_voters_can_move_to_a_new_archive_one_at_a_time` was expected to fail before. Its seeding now marks the old store, as the real command does, and so do half of the seeds' moves. `fleet-with-no-spare-moves-one-edge-at-a-time.py` plays it on the real programs.
