# Bug 251: temporary rows went, or stayed, wrongly for a storage that reserves its room

**Found by** the tester of the fixes to the console's files.

**How it showed.** With no scratch path, and a storage that reserves a title's room in `open`, a paused title's rows went though both titles fitted. Rows that made `open` fail never went, so every run ended with a full disk.

**Cause.** The fix of bug 248 measured the disk, and cleared rows out, only after `open` had succeeded.

**Fix.** The disk is measured before `open`. If `open` finds the disk full, and unused rows alone keep the title from fitting, they go and `open` is called once more.

**Cost.** As in bug 248, rows can go for nothing if the title is on another disk and both disks are short of room.

**Still open.** Room that an earlier run reserved is still counted twice, since a sink can't tell the library of it. `tests/known-issues/consoles/resumed-title-is-counted-twice.py` shows that. Deleting rows only when a write lacks room might mend it, and was not tried.

**Tests.** `rows_go_for_a_sink_that_reserves_only_if_that_makes_it_fit`. It fails without the fix.
