# Bug 47: rows that were never freed filled the disk

**Found by** the tester of the clients, and by the tester who ran the product as it is run in the field.

**How it showed.** A title of 200 MiB was interrupted on a disk of 260. Resumed with `--unicast-only` or `--reuse`, it failed on every run, asking for 262,144 more bytes.

**Cause.** The check for room counted on rows making way, and nothing made them. Without channels the rows were never opened. The search of an old version wrote all that it found before any generation was whole.

**Fix.** Existing rows are always opened, and count. If there are rows, the search goes a generation at a time, and decodes each that it can before the next. If blocks still lack room, the generation with fewest rows loses
them, but only if the title would then fit. Otherwise the rows are the download's progress, and stay.

**Wrong guesses.** Dropping rows whenever their disk was full cost a generation for nothing when an application's blocks went to another disk. A scratch file now remembers that the blocks once would not have fitted beside it, and then never gives way.

**Cost.** With rows, an old version is read in strides of one span, and not from start to end.

**Tests.** `a_download_without_channels_uses_the_rows_that_it_finds`, `an_old_version_is_searched_a_generation_at_a_time_as_their_rows_go` and `rows_that_fill_the_disk_make_way_unless_the_title_would_not_fit_without_them`. Each fails with its part of the fix taken out.
