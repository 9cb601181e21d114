# Bug 605: a download destroyed a user's file named like a working file

**Found by** the tester of leads.

**How it showed.** A download to `game` overwrote the user's `game.partial`, and one to `map` deleted their `map.partial-rows`.

**Cause.** The name was taken as proof of ownership.

**Fix.** A download is refused if one of those names has bytes and nothing shows a download there. The signs are a record's or a scratch file's magic, even with some damage, a record of just the length that the partial file needs, and an extended attribute that the partial file has until it is finished.

**What was rejected.** Demanding an intact record. Damage to that small file would then cost the whole download.

**Cost.** A partial file of 0.5 that has lost both its record and its rows is refused, as is one on a file system with no attributes. `--reuse` still takes its bytes. Four tests planted a bare partial file, and now plant a record's magic beside it.

**Test.** `what_is_in_the_way_is_named_before_the_download_and_left_alone` and `a_finished_title_is_no_working_file_whatever_its_name`.
