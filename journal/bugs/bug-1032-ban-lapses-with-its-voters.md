# Bug 1032: a ban that waited for the archive lapsed under `continue-without`

**Found by** a reader of the simulation's excuses ([bug 783](bug-783-excuses-of-the-fleets-seeds.md)).

**How it showed.** With one edge off and the archive down, `withdraw` exited 3 and said that the ban was in force. The two voters that had it were lost, the third went on, and the title was served.

**Cause.** Neither that edge nor the archive had the entry. The operator's folder could have, but it kept only confirmed entries.

**Fix.** `status` and each change keep the entries that wait in the folder's `history-unconfirmed`. `continue-without` offers them to each edge, on the connection that then asks it to go on. Once it has read the archive, the edge keeps the bans among them as orphans, so the new group confirms nothing until it has those.
Repeating the bans afterwards was weighed. The edges would have served without them meanwhile, and a repeat could undo a later pardon.

The first form added the entries to the edge's chain, and the tester of the fleet broke it in three ways. It confirmed a pardon that a later ban had taken back, which the folder had not seen. It gave the last edge its own removal. And an edge of 0.5 dropped the offer in silence, where the command now refuses. `the_folder_gives_them_no_grant_and_no_change_of_members` plays the first two.

**Cost.** In an outage, each command fetches the new entries and rewrites that file.

**What is left.** A named admin's or a studio's folder has no key to the history. If the fleet's own folder has run no command since such a ban, nothing that runs has any trace of it, and the edge that is left sees the same as if there had been none. `a_ban_from_another_folder_outlasts_the_edges_that_had_it` is expected to fail.

**Test.** `unconfirmed-ban-outlasts-most-voters.py` failed on the programs before the fix. `the_folder_gives_a_ban_that_is_not_confirmed_to_the_edges_that_go_on` plays it in the simulation, whose seeds no longer excuse it.
With the fix left out, 20,000 seeds of partitions, outages and `continue-without` never met the case. So the seeds now draw the loss of a site as one fault, and `going_on_without_the_folders_entries_loses_a_ban` plants the breach.
