# Bug 715: the only token key in effect could be removed during an outage

**Found by** the tester who followed up the other reports' leads.

**How it showed.** With the archive down, a key was added and the old one removed. Every console was then refused until the archive returned.

**Cause.** The check for a last key counted one whose addition had no effect yet.

**Fix.** The leader counts only keys that are both committed and in effect.

**Cost.** A stolen key that is the fleet's only one can't be removed until the archive is back.

**Test.** `a_token_key_that_waits_for_the_archive_does_not_make_the_last_one_spare` in `crates/tidecast-fleet/src/history/builds/tests.rs`.
