# Bug 1660: a repair counted as a second download

**How it showed.** A `get` whose last check found a changed block fetched it again, and `status` counted two finished downloads.

**Cause.** A console reports its completion when it has every block, before the read-back. A repair is a new client with a new clock, so its report had another ID, and nothing in it said that it belonged to the first.

**Fix.** The console says so: each report of a repair has `is_repair`. The edge counts its bytes, and counts it neither as finished nor as failed.

| Option | Fault |
|---|---|
| Report only after the read-back | The connection would stay open for minutes on a hard disk, and the fleet's times would include the disk's |
| The edge ignores a completion with few bytes | A small patch, or a resume near the end, has few too |

A new run of `get` over a damaged file is a new download, and counts as one.

**Test.** `tests/regressions/counts/repair-counts-as-a-download.py` counted 2 before the fix.
