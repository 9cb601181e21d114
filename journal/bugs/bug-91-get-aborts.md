# Bug 91: `get` aborted under a limit on memory, and when standard error was full

**Found by** the tester who ran the product as it is run in the field.

**How it showed.** Under `ulimit -v` of 400 MiB, a decode failed to get its memory. With standard error on a full disk, `get` aborted after the file was in place. This entry covers only these parts of the bug.

**Cause.** The GNU C library reserves 64 MiB of addresses for each thread's heap. A download of 140 MiB peaked at 621 MiB of addresses, and at 114 MiB with one heap. `eprintln!` panics if it can't write.

**Fix.** Under a limit, `get` uses one heap. Below 256 MiB it uses no channels, and below 144 MiB it refuses at once and says why. Its lines on standard error ignore a failure.

**What was rejected.** Making the decoder's allocation fallible. The heaps take whatever addresses there are, so any other allocation could be the one that fails.

**Cost.** A limit under 144 MiB is refused, though a small title might have fitted.

**Tests.** `a_limit_on_memory_or_on_files_or_a_full_standard_error_aborts_nothing`.
