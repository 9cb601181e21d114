# Bug 2411: a ban that returned twice undid the changes that had come after it

**Found by** a tester of the operator's tools.

**How it showed.** A console was revoked, a title withdrawn and a relay dropped. While edge 2 was down, the console was let back in, the title was published again and another relay was added. The other edges and the archive were restored, and edge 2 brought its three bans back. The operator then seeded the archive from the folder, which had the whole true history. The console was revoked again, the title was deleted from every edge, and the new relay left the map.

**Cause.** At the seeding, the entries that had reinstated the bans lost their slots in turn. Their orphans were stamped with the time of those entries, so each old ban counted as newer than every grant in the folder's history. A reinstated map is stored whole, so the second time it also banned the relay that it had never heard of.

**Fix.** Each lost verdict now has an origin (`history/orphans.rs`), which is found in two ways.

1. An orphan's ID is its first verdict's plus a constant. If the winner has made the edit with that first ID, it has the ban and all that followed it in their true order, so nothing returns. This needs no clock, and works for entries that 0.7 wrote.
2. Otherwise the ban may be from a third history. So the leader now stores, in the entry's appendix, when each orphan was first made, and the next orphan keeps that time.

The same mistake was in two more places, which are mended with it. The rollback that goes with a returning edit of a branch is stored as an ordinary edit. And a held build that had returned brought its hold back as new, over a later launch.

**Cost.** An entry grows by up to 18 bytes for each orphan that it decides. The format is unchanged, since 0.7 skips what it does not know of an appendix. A ban that a leader of 0.7 reinstated from a third history still counts from its return, which errs toward the ban.

**Test.** `a_ban_that_returns_twice_is_no_newer_for_that` in `history/returns/tests.rs`, and `tests/regressions/history/ban-that-returns-twice-undoes-its-own-undoing.py`.
