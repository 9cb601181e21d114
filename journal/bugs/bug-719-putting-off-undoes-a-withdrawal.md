# Bug 719: putting a title off defeated a withdrawal that voters brought back

**Found by** the tester of the core and the recovery tools.

**How it showed.** A title was withdrawn while the archive was down, and its voters then lost power. The rest went on without them, and put the release off. When they returned, the withdrawal was dropped.

**Cause.** The guard counted every edit that is not a ban as a grant of the whole title.

**Fix.** It notes a title's listing and its release time apart. A withdrawal that returns yields only to a publish, and an embargo only to an edit that gave a time. A move that was called off returns even if its build has been rescheduled.

**Cost.** Eight bytes for each thing that has been edited, consoles included.

**Test.** `a_ban_that_returns_is_dropped_only_for_an_edit_that_would_undo_it` in `crates/tidecast-fleet/src/history/builds/tests.rs`.
