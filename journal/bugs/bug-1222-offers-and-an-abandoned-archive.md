# Bugs 1222 to 1224: what the last changes to offers and moves broke

**Found by** the tester of operators' tools, on the real programs. Each came with the fixes of [bug 1032](bug-1032-ban-lapses-with-its-voters.md) and [bug 1034](bug-1034-followed-archive-and-spare-edge.md).

## 1222: an offered ban was dropped if another survivor came late

**How it showed.** `continue-without` offered a publish and its withdrawal to one edge, which then fetched the publish from another. The command exited 0, and the title was served.

**Cause.** The orphan was dated by the edge's last entry at the time of the offer. So the earlier publish passed for a later one that undid the ban, and the refusal was stored under the ID that every good copy of the orphan had too.

**Fix.** The edge works the orphans out again whenever the last entry that it shares with the offer changes. Their IDs depend on that entry, so an outdated one that has outlasted a restart decides nothing for the others.
Making the orphans only once the group has started was weighed. A crash just after the `Start` would then have lost them.

**Cost.** An edge that returns proposes the same bans once more, which changes nothing.

**Test.** `an_offered_ban_outlasts_an_earlier_grant_that_the_edge_fetches_after_the_offer`.

## 1223: an offer kept a timed publish from returning

**How it showed.** Of two publishes that had waited for the archive, only the one with no release time came back with the lost edges.

**Cause.** The offer kept the publish's time as a postponement of a title that the fleet lacked. That counted as a later edit of the title.

**Fix.** Such a postponement is refused, as an operator's would be, and so is only noted as the earliest time with which the title can return. A branch's move that returns leaves out the titles that the fleet lacks.

**Test.** `an_offer_keeps_no_timed_publish_from_returning_and_keeps_its_postponement`.

## 1224: an edge asked an abandoned archive first, for good

**How it showed.** The archive moved away, and back while one edge was down. Once the other machine was silent, each of that edge's requests waited 4 s, and changes exited 3.

**Cause.** The edge asked first at the place that it had been told of, for as long as its config named the old one. Here that config was right again.

**Fix.** The note of a move has the archive's ID. An edge that has heard of a later one asks at its config's place first. Forgetting the note once that place had answered was weighed, but the first start after the silence would still have been slow.

The tester of the fleet broke the first form, which did so at every request: an edge that had missed a second seeding in the new place waited each time for the silent old one. The edge now asks first wherever it was last answered. `an_edge_that_missed_a_seeding_in_the_new_place_asks_the_old_one_no_more` failed before that, and the tester's script passes now.

**Cost.** Until it is installed again, such an edge waits once for the silent place after each restart, which takes 4 s.

**Test.** `an_edge_that_missed_a_move_back_home_asks_the_abandoned_place_no_more`.

Each test failed before its fix, and the tester's three scripts pass now.
