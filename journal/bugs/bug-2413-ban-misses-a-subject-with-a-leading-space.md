# Bug 2413: a ban missed a platform's subject that started with a space

**Found by** a tester of the operator's tools.

**How it showed.** A platform's token had the subject ` bob`. `revoke --literal "red/ bob"` exited 0 and said that the console had no key, but it went on downloading.

**Cause.** An edge trims the subject and then puts the platform in front, which gives `red/bob`. The command trimmed only the ends of the whole identity.

**Fix.** `revoke` and `unrevoke` also send the identity with its subject trimmed, if what comes before the slash can be a platform (`with_trimmed_subjects` in `revoke.rs`).

The first idea was to trim after the slash wherever an identity is read. But a key with no platform may sign the subject `red/ bob`, and that console would then have escaped a ban which is stored under its old spelling. So edges are unchanged, and both spellings are banned.

**Cost.** Such an identity takes two places in the list, and one more round trip for the token keys. A ban of this kind that was made with 0.7 must be made again.

**Test.** `tests/regressions/history/ban-misses-a-platforms-subject-that-starts-with-a-space.py`.
