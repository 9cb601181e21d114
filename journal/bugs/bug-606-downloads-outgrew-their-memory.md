# Bug 606: downloads aborted under the documented limits on memory

**Found by** the tester of the console.

**How it showed.** `get` aborted under `ulimit -v` with a slow disk, with offered memory, and with a hotfix. After a pause, a download took its offered memory twice.

**Cause.** Each 2 MiB of the pool mapped 4, to align them. A decoder mapped larger columns before it freed the old. And the pool stopped counting its memory before the rows in it were written.

**Fix.** Nothing is mapped for alignment, which Linux has done by itself since 6.7. The decoder frees first. A pool that stands still is given back only once it is empty, and the first decode retires only the pages that are not the application's offer.

**Cost.** On an older kernel, fewer of these pages are huge. That was not measured.

**Test.** `a_huge_page_takes_no_more_addresses_than_it_has_bytes` and `offered_memory_counts_as_taken_until_its_rows_are_written`. The decoder's part was shown only on the real program, under the limit.
