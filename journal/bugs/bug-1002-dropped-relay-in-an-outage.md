# Bug 1002: a relay that the map had dropped got titles while the archive was down

**Found by** the tester of the record of commands.

**How it showed.** `network set` without a stolen relay exited 3, and the relay then fetched a title that was held for 30 days.

**Cause.** A map counted as a grant, by a catch-all in `Edit::restriction`. So a drop waited for the archive, and did not return after a restore.

**Fix.** The match names every kind of edit. While a map waits, each relay may hold only what both maps allow. A map that returns from a lost history limits the present one in the same way, unless another has been set since. Its entry holds the whole result, so edges of 0.5 reach the same state.

**What that broke.** A new tester showed within 15 minutes that a returning map could undo a later one. It was stamped as a ban is, which wins when the order of two histories is in doubt. It now yields to any map that was set since they parted (`a_lost_map_yields_to_another_though_the_order_of_their_histories_is_in_doubt`).

**Cost.** A relay whose prefix changes to an unrelated one is shut out until the map is confirmed. A leader of 0.5 sets a returning map whole.

**Tests.** `a_relay_may_hold_only_what_both_maps_allow` and `a_lost_map_drops_and_narrows_relays_again_unless_a_later_one_is_set`, which were not run on the old code. The tester's script fails on the old program and passes on the new one.
