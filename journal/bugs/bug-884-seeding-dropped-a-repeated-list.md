# Bug 884: mending a restore dropped a ban that was part of a repeated list

**Found by** the tester of the fixes to seeding and to long lists. The fix for [bug 901](bug-901-repeated-list-aborts-edges.md) caused it.

**How it showed.** A restored fleet confirmed a list of 1,000 bans for a second time. It was then seeded from an older history, which had let one of them back in, and that console was served again. With a list of ten it stayed revoked.

**Cause.** An entry stores repeated bans as bits. The bans that are proposed again when entries are given up were taken only from its names.

**Fix.** They now include each revoked console that such an entry was the last to touch.

**Cost.** Giving up such an entry takes one pass over all revoked consoles.

**Test.** `a_repeated_list_is_proposed_again_whole_if_its_entry_is_given_up`.
