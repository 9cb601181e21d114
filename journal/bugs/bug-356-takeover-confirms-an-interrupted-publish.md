# Bug 356: revoking an admin recorded her interrupted publish as confirmed

**Found by** reading the code of the takeover.

**How it showed.** After a later restore, the name stayed bound to the bytes of a publish that never took effect, though another admin's record had a confirmed publish of other bytes under it.

**Cause.** The advice from which a takeover copied lost titles does not say whether a publish was confirmed.

**Fix.** The binding that is copied since [bug 355](bug-355-takeover-frees-a-withdrawn-name.md) is only as sure as it is in the log.

**Test.** `records::an_interrupted_publish_that_was_taken_over_gives_way_to_a_confirmed_one` fails on a program from before the fix.
