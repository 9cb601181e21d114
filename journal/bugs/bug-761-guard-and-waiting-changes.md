# Bug 761: `drain` and removals overlooked changes that waited for the archive

**Found by** the tester of recovery, the tester of the fleet's core and the tester who followed the others' leads.

**How it showed.** With the archive down, both serving edges could be removed, which lost a title. `drain` counted an edge that was being removed, and votes that were not confirmed. New disks did not fetch a title whose publish waited. And `add-edge --voter` could stop the only serving edge.

**Cause.** The guard saw only the newest set of voters and the served titles, and a change of role did not pass it.

**Fix.** Each edge reports every set of voters that is confirmed, committed or seated, and which voters are leaving. A step must leave most of each set, and a leaving edge never counts. One `Outlook` gives the titles that either state lists to the guard, the store and an edge's health. A change of role passes the same guard.

**Cost.** More steps are refused during an outage of the archive.

**Test.** `an_edge_whose_removal_waits_for_the_archive_does_not_count_as_staying`, `the_old_voters_count_until_the_change_of_voters_is_confirmed`, `a_title_whose_publish_waits_for_the_archive_is_counted_and_filled`, and a step of `a_voter_at_a_third_site_lets_either_of_two_be_lost_and_serves_nobody`.
