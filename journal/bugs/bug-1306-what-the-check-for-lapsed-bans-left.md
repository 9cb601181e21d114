# Bugs 1306 to 1308: what the check for lapsed bans left

All three came with [bug 1225](bug-1225-status-forgot-a-lapsed-ban.md). The tester of the last fixes to the fleet found 1306 and 1307, and the author of that check found 1308 by reading.

| Bug | How it shows | Cause | State |
|---|---|---|---|
| 1306 | A lost release time that has passed still makes `status` and each change exit 1. | The check compares two release times, and has no time of day. | Mended |
| 1307 | `publish --release-at` with the title's present time does not end that alarm. | The history notes a choice of time only if the time changes. | Mended |
| 1308 | `seed-archive` only warned of a lapsed ban, and exited 0. | It took every difference for edges that had not yet noticed the new archive. | Mended |

The check now asks an edge for the time of day, and only when it has found lost entries. It goes by the earliest that the time can be, so a doubt keeps the alarm. A branch's lost postponement ends in the same way.

A publish that names no time must not end the alarm, and its entry looks the same. So the edge tells the leader that a time was stated, and the leader adds a `Reschedule` to the same time, which 0.6 can read too.
Noting every publish as a choice of time would have let a plain repeat void a postponement that is on its way back. A time that a branch's move gave is left to that move.

`seed-archive` now exits 1 if a ban is still lacking after its 10 s of waiting, and says that the archive is seeded. A move to another place does not compare the histories, and the next command does.

**Tests.** In `tests/regressions/history/`, `expired-postponement-passes-for-a-lapsed-ban.py` and `publish-with-the-standing-time-leaves-the-alarm.py` fail on 0.6. `status-forgets-a-ban-that-has-lapsed.py` now seeds too, and was seen to fail without that fix.
