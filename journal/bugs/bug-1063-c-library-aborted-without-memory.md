# Bug 1063: the C library ended its application when memory ran out

**Found by** the author of the C library. [Bug 615](bug-615-c-library-ignored-a-limit-on-memory.md) mended only the start of a download.

**How it showed.** An application that took its memory after a download had begun was aborted.

**Cause.** Rust aborts when an allocation fails, and the TLS and QUIC crates allocate everywhere.

**Fix.** The library has its own allocator, with a reserve of 64 MiB that it maps once and never gives up. An allocation that the system refuses is served from there, and halts every download as a cancel would. Each then returns `TIDECAST_STATUS_NO_MEMORY` and keeps its progress. Large buffers go to the allocator if they can't be mapped. Another 2 MiB are unmapped at that moment, for glibc and AWS-LC.

**What failed.** At first the halt lasted until the next download began, so the opening of its file, which comes before that, would have been cancelled. It now ends with the last running download.

glibc aborts if it can't note a new thread's destructor. Hiding that call from Rust only moved the abort, since Rust keeps its own notes on threads in glibc's heap too. So a thread that seizes every freed byte, again and again, still ended 3 runs of 12. That stays a known issue. One that took all memory once, at a random moment, ended none of 60. Those runs missed [bug 1067](bug-1067-thread-started-with-no-memory.md), since they all began under a limit.

The process also still ends if the reserve runs out, as it could for a very large index, or for a portable receiver, which is not halted. That was not seen, and is listed too.

**Cost.** 66 MiB of addresses, and one more dependency. Under a limit, channels need 304 MiB where they needed 240, and a download with just 128 MiB may stop where it had finished.

**Test.** `tests/known-issues/installs/c-library-aborts-when-its-memory-is-taken.py`, which failed until now, and `a_shortage_halts_only_the_downloads_that_are_running`, which failed with that first halt.
