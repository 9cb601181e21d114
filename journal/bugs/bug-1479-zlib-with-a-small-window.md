# Bug 1479: a key in zlib data with a small window was published

**Found by** a tester of [bug 1461](bug-1461-search-for-keys-was-slow.md)'s fix, which caused it.

**Cause.** The search knows zlib by the four headers of its usual window of 32 KiB. The guess at deflate data with no header had found the other 28 by accident, and it was deleted.

**Fix.** Any zlib header is tried at a file's first byte. Looking for all 32 everywhere would give random bytes eight times the false starts, which already take much of the search's second for a GB. That was not timed. Inside a pack such a stream was still missed, until [bug 1741](bug-1741-small-window-inside-a-pack.md).

**Test.** `a_key_is_found_in_a_file_of_zlib_with_a_small_window`.
