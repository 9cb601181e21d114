# Bug 873: `get --wait` gave up on an expired token

**Found by** the testers of tokens and of the console's files.

**How it showed.** `get --wait` was waiting for a release when its token expired, and exited 1 after 30 s more. Its help says that it never gives up.

**Cause.** Only a download that had had an offer outwaited an expiry.

**Fix.** The caller can now say that a download is to outwait one from the start, and `--wait` does. It lands with [bug 870](bug-870-grace-for-downloads-that-never-began.md), whose fix sends more waiters this way. Such a console dials no edge until it has a new token, so a crowd of them costs the fleet nothing.

**Cost.** None was found.

**Test.** `a_download_that_has_not_begun_outwaits_an_expiry_only_if_it_is_told_to`.
