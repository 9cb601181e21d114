# Bugs 1306 to 1308: what the check for lapsed bans left

All three came with [bug 1225](bug-1225-status-forgot-a-lapsed-ban.md). The tester of the last fixes to the fleet found 1306 and 1307, and the author of that check found 1308 by reading.

| Bug | How it shows | Cause | State |
|---|---|---|---|
| 1306 | A lost release time that has passed still makes `status` and each change exit 1. | The check compares two release times, and has no time of day. | **Open** |
| 1307 | `publish --release-at` with the title's present time does not end that alarm. | The history notes a choice of time only if the time changes. | **Open** |
| 1308 | `seed-archive` only warned of a lapsed ban, and exited 0. | It took every difference for edges that had not yet noticed the new archive. | Mended |

No fix was tried for the first two. Both err towards an alarm, and one `reschedule` ends it. The second needs a new fact in the history, since a publish that names no time must not end the alarm.

`seed-archive` now exits 1 if a ban is still lacking after its 10 s of waiting, and says that the archive is seeded. A move to another place does not compare the histories, and the next command does.

**Tests.** In `tests/known-issues/history/`, `expired-postponement-passes-for-a-lapsed-ban.py` and `publish-with-the-standing-time-leaves-the-alarm.py` are expected to fail. `status-forgets-a-ban-that-has-lapsed.py` now seeds too, and was seen to fail without that fix.
