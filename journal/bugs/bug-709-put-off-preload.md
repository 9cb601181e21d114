# Bug 709: putting off a released preload stopped none of its downloads

**Found by** the tester of a studio's season.

**How it showed.** A player went on for 43 s after `reschedule`, and installed the build.

**Cause.** A preload's parts had no release time, though players who have read the index have their keys.

**Fix.** If the index has been released, the entry that puts it off gives every part its time, the preview included. A part is open only while neither it nor the preview has a time, so nothing opens it again.

**Cost.** Such a build can't be preloaded any more.

**Test.** `a_preload_stays_open_when_it_is_put_off_unless_its_keys_have_been_out` in `crates/tidecast-fleet/src/history/builds/tests.rs`.
