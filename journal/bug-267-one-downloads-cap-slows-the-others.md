# Bug 267: one download's own cap slows the others

**Found by** the tester of the fixes to the application's cap.

**How it showed.** Beside a download that was capped at 100 kbit/s, a title of 1.5 MB with no cap had a third after 30 s. Without that cap it took 1.4 s.

**Cause, from reading.** The driver merges the line's cap and the download's own into one figure. The download that has the line then lends room to the others out of that.

**Fix.** None has been tried yet.

**Test.** `tests/known-issues/clients/one-downloads-cap-slows-the-others.py`, which is expected to fail.
