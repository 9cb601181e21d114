# Bug 611: rows were deleted, kept or missed for the wrong download

**Found by** the testers of the console and of known bugs.

**How it showed.** A check of a finished file deleted the temporary rows of another download of that title. `discard` found nothing through a link. A storage that reserved its room at its first write failed in every run, since the title's own rows had that room.

**Cause.** A sink that lacked nothing was never asked for scratch space, and so was guessed to have none. `discard` did not resolve its path as a download does. Rows made way for one block at a time.

**Fix.** A sink says whether it `has_own_scratch`. `discard` resolves its path. If a first write finds the disk full, and the title would fit without its rows, they are dropped and the write is repeated. That needs a sign that it is the rows' disk: either that is now full, or the process has a file open for writing there.

**What was rejected.** Dropping them with no such sign. It failed `a_titles_rows_stay_if_it_is_another_disk_that_is_full`.

**Cost.** Rows are dropped in vain if the storage is on another full drive, while theirs is nearly full too and has another of the process's files.

**Test.** `a_check_of_a_finished_file_spares_another_downloads_rows`, `a_download_through_a_link_is_discarded_through_it` and `rows_make_way_for_a_sink_that_reserves_its_room_at_its_first_write`.
