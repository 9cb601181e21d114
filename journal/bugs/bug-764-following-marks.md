# Bug 764: seeding lost bans or stranded the fleet after two moves or a race

**Found by** the tester of recovery.

**How it showed.** After a restore from before two moves, the advised command filled the deleted middle place from old copies, or each place named the other. Two seedings at once marked the archive as moved to itself. A voter that returned with an earlier seeding's higher ID voided the new archive.

**Cause.** One mark was followed, and an empty successor was taken for a lost one. Any store whose ID was not the command's own was retired. IDs only counted up from those in reach.

**Fix.** Marks are followed to their end, which is one more copy. Unless a group is running, that end must be whole and be the target, or the flag must be given. A store with the same or a higher ID is never retired. Of two operators who race to different places, at least one sees both marks, and retires the loser's place. A mark of 0.5 that leads in a circle is voided by the next seeding. IDs follow the clock. Confirmed entries are written before the edges leave the old archive, so a full disk changes nothing.

**Cost.** The target is read once more.

**Test.** `a_fleet_that_is_restored_from_before_two_moves_is_led_to_the_last_place_and_fills_no_other`, `the_latest_seeding_decides_whether_an_archive_has_moved_and_where` and `a_new_id_outranks_those_of_earlier_seedings_that_it_does_not_know_of`.

An archive that is rolled back to before its seeding still stops a start. It has the same bytes as an old place that was never marked, beside which a later archive may be confirming bans.
