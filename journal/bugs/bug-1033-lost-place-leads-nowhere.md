# Bug 1033: with the archive's old place lost, a fleet with no voter to spare stopped between its restarts

**Found by** the tester of recovery, as the rest of [bug 780](bug-780-move-with-no-voter-to-spare.md).

**How it showed.** After `seed-archive --archive NEW`, the first restart needed a cold start, and the other voter could reach no archive until it was installed again.

**Cause.** Only a mark in the old place named the new one.

**Fix.** The call that makes an edge leave the old archive names the new place, and the edge syncs it with the ID. It asks there first while its config names the same place as then, since a changed config is the later word. If the new place fails and the configured one has the ID, it uses that.
An edge also tells `seed-archive` where it looks. Without that, a folder that had missed the move filled the lost place again, unasked.

The first form dropped the place when the edge heard of a later ID, so one that was down for a second move lost its way. The tester of the fleet found that. The place is now kept, and its marks lead on: `an_edge_that_missed_a_second_move_still_finds_its_way_from_the_first`.

**Cost.** None. An edge that was told spares the four round trips that following a mark takes.

**Test.** `two_of_three_voters_can_leave_a_lost_archive_one_at_a_time` was expected to fail before. `fleet-with-no-spare-leaves-a-lost-archive.py` plays both parts on the real programs, and failed at the stale folder before the fix.
