# Bug 244: an edge aborted under a limit on its memory

**Found by** a tester who published 63 MB to an edge under a `ulimit`.

**How it showed.** With 200 MB of data, precoding aborted the edge. With 1 GB of addresses, it aborted as it started.

**Cause.** An edge's memory is bounded. On four cores it peaked at 114 MB for that title and 159 MB for one of 400 MB, since it precodes one generation for every two cores. But the C library reserved 3.6 GB of addresses for its threads' heaps,
as it did for `get` in bug 91, and nothing checked the limit.

**Fix.** Under a limit, an edge, a relay and the gateway get one heap for each GiB of it. An edge does not start with less than 256 MiB and 32 MiB for each core, and says so. It then peaked at 295 MB of addresses.

**Cost.** Under a small limit, threads share a heap, which was not timed. Nothing changes without a limit.

**What is left.** A crowd's memory comes on top, and only `max_connections` bounds that. A control group's limit is not read.

**Tests.** `an_edge_under_a_limit_on_memory_precodes_or_does_not_start`. It was not run without the fix, but the same steps were, by hand.

## Two more ways

The tester of this fix found both.

- An edge with `threads = 12` on one core passed the check, and aborted at its first `publish`. The check now counts cores or threads, whichever are more. The tester's script failed before and passes now, and the test above has that case.
- 48 titles that are published at once abort an edge at its least limit, and the same titles in turn do not. The limit probably allows nothing for uploads, but that was not traced, and no fix was tried. It is a known issue.
