# Bug 251: temporary rows went, or stayed, wrongly for a storage that reserves its room

**Found by** the tester of the fixes to the console's files.

**How it showed.** With no scratch path, and a storage that reserves a title's room in `open`, a paused title's rows went though both titles fitted. Rows that made `open` fail never went, so every run ended with a full disk.

**Cause.** The fix of bug 248 measured the disk, and cleared rows out, only after `open` had succeeded.

**Fix.** The disk is measured before `open`. If `open` finds the disk full, and unused rows alone keep the title from fitting, they go and `open` is called once more.

**Cost.** As in bug 248, rows can go for nothing if the title is on another disk and both disks are short of room.

**Tests.** `rows_go_for_a_sink_that_reserves_only_if_that_makes_it_fit`. It fails without the fix.

## Room that an earlier run reserved

That was still counted twice, since a sink can't tell the library of it. The same tester also read that rows which another download had locked counted as room that could be had, so unused ones went for a title that still did not fit.

**Fix.** Nothing is deleted as a download starts. Other objects' rows go once the blocks have taken half of the room that there was, or have taken some and the next would not fit, and only if those that can be locked make the title fit.
Blocks that have their room, or go to another disk, take none. If `open` needs room, the title's own rows now go last.

**What was rejected.** Waiting for `write` to fail and calling it again would be exact, but applications were told that an error ends the download. Waiting until the disk is full would fail a storage that buffers its writes.

**Cost.** A title whose rows don't fit beside the other rows now comes by unicast, even if those go later.

**Tests.** `room_that_an_earlier_run_reserved_is_not_asked_for_again` and `rows_that_are_in_use_count_as_no_room`. Each fails with its part of the fix taken out. `another_objects_rows_go_only_if_that_makes_this_one_fit` called a function that is gone, and now writes a title instead.

**What failed on the way.** The first form made way only for a download that had rows of its own, so bug 248's case failed again. `rows_go_for_blocks_that_come_by_unicast_even_if_they_fill_the_disk` now covers that.

## A storage that has part of its room

The next tester of the clients found that every run still failed if `open` had part of the room: the old version's file, or what a failed `fallocate` keeps on ext4. The library took `open` to need the whole title.

**Fix.** The disk is measured before `open`. A sink that doesn't say what it needs is taken to have the room of the longest paused title already. If the title could fit so, unused rows go, oldest first, and `open` is tried again.

**What failed.** The first form deleted rows whenever `open` failed on a disk that was larger than the title. A tester then lost every paused title's rows by asking for one that could not fit.

**What can't be fixed.** A storage with a paused title of 40 MB fails to reserve 150 MB, where 120 MB would be free without any rows. If it is reusing that title's file, the rows must go. If it has made a new file, they should stay.
The library sees the same calls, error and disk in both cases, and deletes them, so that no run fails for ever. A Rust sink can name its need in `DiskFull`. This is a known issue, which [bug 460](bug-460-rows-go-on-a-guess.md) narrows.

**Tests.** `rows_go_for_a_larger_version_in_the_paused_ones_file`, which fails without the fix. The sink of `rows_go_for_a_sink_that_reserves_only_if_that_makes_it_fit` now keeps what it got.

## Two more, from the tester of these fixes

- A storage that writes only in `finish`, or reserves at its first `write`, failed in every run, since the library never saw its blocks take room. Waiting to delete rows had caused that. Rows now also go when a download ends with a full disk,
  if that makes the title fit. The cost is one failed run for such a storage, and for any storage on a disk that is already full.
- A title on another disk deleted rows when the temporary folder's disk was full, and so did a `get` that failed on another disk. Blocks must now be seen to take room, and a `FileSink` says which disk it is on. `no_rows_go_for_a_title_on_another_disk` fails without that.

`a_paused_titles_rows_go_just_when_the_next_title_fits_only_without_them` now runs six kinds of storage against a fleet. It fails without the first of these fixes, and at once found that rows went
for a title that fitted, if its storage reserved at the first write. That is mended too.

## And two from the next tester

- An overlay has another device number than the disk that it writes to, so in a container `get` no longer cleared rows that were in its way. Two file systems with the same figures now count as one disk.
  `an_overlay_is_on_the_disk_that_it_writes_to` fails without that.
- A title's own rows fail every run of a storage that reserves at its first `write`. This stays a known issue. The library sees the same when the title's disk is full and the rows are on another,
  and to delete them then would throw a whole download away for nothing.
  Other titles' rows can block such a storage's update in place, since the library can't know how much room the old version has. That is in the same known issue.
