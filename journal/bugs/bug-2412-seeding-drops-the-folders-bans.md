# Bug 2412: seeding from an edge dropped the bans that only the folder had

**Found by** a tester of the operator's tools.

**How it showed.** All edges and the archive were restored, and `status` said that changes were lost. The operator ran `seed-archive --give-up-later-changes --from 0`, of which the manual says that the other copies' bans and publishes return. A revoked console downloaded, a withdrawn title was served, and a lost publish was neither listed nor named. The command also ended the warning of `status`.

**Cause.** Only an edge proposes the orphans of its copy. The folder's copy was just renamed, and an old archive's was ignored.

**Fix.** The command decides those orphans itself, by the leader's own rules, and appends them to the history before it writes the new archive (`history/adoption.rs`). It passes over a copy that an edge or a longer copy contains, since the longer one knows which bans were undone.

Three other ways were weighed.

- The command could offer the entries to the edges, as `continue-without` does. But an edge takes an offer only while it has no leader, and keeps no publish from it.
- A new request could hand edges the orphans. Edges of 0.7 would not know it, and it fails if no edge runs.
- The folder could stay as a witness until the operator has repeated each ban. That breaks the manual's promise, and the fleet serves revoked consoles meanwhile.

With the orphans in the archive, they are in force before any edge serves from it, whichever version the edges run.

A seeding must be repeatable after a crash, so the added entries must have the same bytes each time. Their nonces are therefore hashes of all that they seal, and entries that the new place has already are kept.

**Cost.** There is one entry for each orphan. The command does not know the edges' range of multicast groups, so a title whose groups have been taken only keeps its name. The command names it, as it does a title that an older format can't hold.

**Test.** `a_copys_orphans_are_adopted_once_and_with_the_same_bytes_each_time` in `history/returns/tests.rs`, and `tests/regressions/history/seeding-from-an-edge-drops-the-folders-bans.py`.
