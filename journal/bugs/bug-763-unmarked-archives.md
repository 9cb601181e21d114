# Bug 763: four ways of moving an archive left the old one unmarked

**Found by** the tester of the known issues, the tester of recovery and the tester who followed the others' leads.

**How it showed.** A restored fleet started from the old archive and served what had been banned since. That happened if the old one was down at the move, if the folder had missed an earlier move, if the bucket had the same name on another server, and after `up --archive COPY`.

**Cause.** The old place came only from `fleet.toml`, with no server, and was tried once.

**Fix.** Edges report their place, with its server. Every place that they, the folder or a mark names is listed in the folder until it is marked, and `status` tries again and warns. Each mark has its successor's ID, so a late one can't retire a place that has been seeded since. A running group now looks for such marks too. `up` refuses a copy while the original is in use.

**Cost.** One more small read beside each request. A place that was destroyed looks like one that is not mounted, so the operator must delete the list to end its warning. A restore while it is still unmarked can't be told from a power cut.

**Test.** `every_place_that_the_fleet_leaves_is_marked_even_if_the_folder_or_the_place_missed_the_move`, `a_bucket_of_the_same_name_on_another_server_is_another_place` and `up_follows_an_archive_that_was_moved_and_no_other`.
