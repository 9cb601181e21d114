# Bug 1266: the C library aborted with megabytes left, or gave the wrong status

**Found by** the tester of folders, gateways and the C library, who ran a download with each amount of memory up to 12 MiB.

**How it showed.** About one amount in 300 ended the application. A quarter of the runs gave another status than `TIDECAST_STATUS_NO_MEMORY`, and a few of those called the edges another fleet's.

**Causes.** A thread started if 1 MiB was left, though its stack alone takes 2. And AWS-LC called `malloc` by itself, so the reserve of [bug 1063](bug-1063-c-library-aborted-without-memory.md) did not serve it. It then aborted, or reported a bad key.

**Fix.** A thread starts only if 8 MiB are left. AWS-LC now takes its memory from the library's allocator, so its first failure halts the downloads as any other does. None of 9,000 runs with up to 300 MiB left then aborted or gave a wrong status. Memory that goes just as a thread starts is still a known issue.

**Cost.** A download stops about 7 MiB sooner. The library depends on `aws-lc-sys` by name, whose version must follow that of `aws-lc-rs`.

**Tests.** `tests/known-issues/installs/c-library-lives-with-any-memory-left.py` and `the_cryptography_is_served_from_the_reserve_too`, which were both seen to fail without the fix.
