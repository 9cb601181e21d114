# Bug 615: the C library began downloads that a limit on memory had no room for

**Found by** the author of the C library, who listed it as a limit.

**How it showed.** Under `ulimit -v` of 70 MiB, the C++ example was aborted at its first decode.

**Cause.** Only the commands compared the limit with what a download needs.

**Fix.** `tidecast_download_new` looks at what the process has left. It refuses with `TIDECAST_STATUS_NO_MEMORY`, or does without channels. It also keeps glibc from reserving 64 MiB for each new thread.

**What failed.** An application that takes the memory afterwards is still ended, and so may be one whose downloads each counted on the same room. To make the large buffers fallible would not do: in the script that shows it, the allocation that failed was an ordinary one of 64 KiB. Rust aborts on those, and the TLS and QUIC crates make them everywhere. That stays a known issue.

**Cost.** Under a limit on addresses, the application's own threads share arenas too. A small title that would have fitted in under 128 MiB is refused.

**Test.** `tests/known-issues/installs/c-library-under-a-limit-on-memory.py`, which failed with the old library.
