# Bug 1443: the C library started threads at any time of a download

**Found by** the author of the fix for [bug 1067](bug-1067-thread-started-with-no-memory.md), as what it left.

**How it showed.** glibc ended the application if the last of its memory went just as one of the library's threads started. A download starts threads all along: several for each generation that it decodes, and some for each part of a build.

**Cause.** glibc notes each thread-local destructor in its own heap, at that value's first use, and aborts if it can't. The library's reserve does not serve it.

**Fix.** Every thread of a console now comes from `tidecast-threads`. A C download has threads stand by from when it is made, and each uses those values once before that call returns. Work goes to them, and a new thread starts only if all are busy. Rust programs have none stand by, and start threads as before.

**What failed.** To start the threads early was not enough, since the abort only moved to the first use of a value. We used a channel and `rand`, and the test still counted three late notes: quinn draws from another version of `rand`. To use those values on the caller's thread too made Valgrind report a block at the exit of `main`, so that was taken out.

**What was rejected.** A whole set of threads for each download would be 31, and a launcher may queue a hundred. Downloads take turns on the line, so each has four and they share the rest. To fail a download when all are busy would trade a rare abort for a certain failure.

**What is left.** The calls that start the threads are still exposed, as is the first download on each of the application's own threads. That stays a known issue.

**Cost.** In three runs of a development build on a busy machine, the first download took 15 to 20 ms to make and 2.9 MB of memory. Each of 100 more took 4.0 to 4.4 ms and 58 kB. glibc also reserves 64 MiB of addresses for each thread's heap, which came to 2.1 GB at once, unless a limit on addresses makes the library share them. The threads have the priority of the one that made a download, and no longer of the one that runs it.

**Tests.** `tests/regressions/installs/c-library-starts-no-thread-during-a-download.py`, which fails with no threads standing by, and those in `standby.rs`.
