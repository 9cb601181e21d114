# Bug 1067: the C library started threads with no memory left

**Found by** the tester of players, in the fix for [bug 1063](bug-1063-c-library-aborted-without-memory.md).

**How it showed.** A limit on addresses fell below the process's size during a download. glibc then ended the application in 54 runs of 55.

**Cause.** A new thread gets a stack from glibc's cache, and then needs a heap of its own, which can't be mapped. A download that begins under a limit shares its heaps, which hid this.

**Fix.** No thread starts during a halt, or unless 1 MiB can be mapped. A download does without those that it can spare, and otherwise gives `TIDECAST_STATUS_NO_MEMORY`. With three titles and a limit that fell at a random moment, none of 40 runs was ended. Memory that goes between that look and the thread's start is still a known issue.

**Cost.** Two system calls for each thread.

**Test.** `tests/known-issues/installs/c-library-aborts-when-a-limit-falls.py`, which failed without the fix.
