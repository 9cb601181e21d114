# Bug 1401: an image from before an upgrade took the new format for a broken archive

**Found by** the first sweep with upgrades in it, in 12 of 3,000 seeds.

**How it showed.** Most voters were rolled back with their memory to before their upgrade, and no clock showed it. They served without later bans for as long as the run lasted.

**Cause.** A clone stops when the archive gives it an entry that its group did not write. An entry that it could not read was a fault of the archive instead, and a group outlasts those by design.

**Fix.** An entry that opens under the fleet's key and needs a later build shows that the history has gone on. A leader that finds one dissolves its group, if a quorum still follows it, and any other edge leaves its own.

**What is left.** The real 0.6 lacks this fix, and nothing that 0.7 could write would make it stop: it drops a whole read of the archive for one such entry. So the upgrade's steps say to destroy memory images of 0.6.

**Test.** `images_from_before_an_upgrade_stop_at_the_entry_that_they_cannot_read` failed without the fix.
