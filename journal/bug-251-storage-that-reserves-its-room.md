# Bug 251: temporary rows went, or stayed, wrongly for a storage that reserves its room

**Found by** the tester of the fixes to the console's files.

**How it showed.** With no scratch path, and a storage that reserves a title's room in `open`, a paused title's rows went though both titles fitted. Rows that made `open` fail never went, so every run ended with a full disk.

**Cause.** The fix of bug 248 measured the disk, and cleared rows out, only after `open` had succeeded.

**Fix.** The disk is measured before `open`. If `open` finds the disk full, and unused rows alone keep the title from fitting, they go and `open` is called once more.

**Cost.** As in bug 248, rows can go for nothing if the title is on another disk and both disks are short of room.

**Tests.** `rows_go_for_a_sink_that_reserves_only_if_that_makes_it_fit`. It fails without the fix.

## Room that an earlier run reserved

That was still counted twice, since a sink can't tell the library of it. The same tester also read that rows which another download had locked counted as room that could be had, so unused ones went for a title that still did not fit.

**Fix.** Nothing is deleted as a download starts. Other objects' rows go once the blocks have taken half of the room that there was, or a write is about to fail, and only if those that can be locked make the title fit.
Blocks that have their room, or go to another disk, take none. If `open` needs room, the title's own rows now go last.

**What was rejected.** Waiting for `write` to fail and calling it again would be exact, but applications were told that an error ends the download. Waiting until the disk is full would fail a storage that buffers its writes.

**Cost.** A title whose rows don't fit beside the other rows now comes by unicast, even if those go later. Other rows can still go for a reserved title if the disk has no room for one more write.

**Tests.** `room_that_an_earlier_run_reserved_is_not_asked_for_again` and `rows_that_are_in_use_count_as_no_room`. Each fails with its part of the fix taken out. `another_objects_rows_go_only_if_that_makes_this_one_fit` called a function that is gone, and now writes a title instead.
