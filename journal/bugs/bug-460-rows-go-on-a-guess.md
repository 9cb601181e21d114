# Bug 460: a title that could not fit cost every paused title its rows

**Found by** the tester of the fixes to the console's files. A fix of [bug 251](bug-251-storage-that-reserves-its-room.md) had made it.

**How it showed.** An application with no scratch path paused two titles, and asked for a third that was too large for its disk. Its `open` failed, as it should, but both paused titles had lost all that they had received.

**Cause.** A storage that fails to reserve room doesn't say how much it lacks. The library supposed that it had the room of the longest paused title already, and then deleted anyone's rows until none were left.

**Fix.** Rows go if the whole title fits without them. Otherwise the library supposes only that the storage is using one paused version's file, and only if that would explain the failure and that version's own rows would end it. No other title's rows go on that guess.

Reading this code also showed that rows which had been abandoned for a week went only after `open` had succeeded. They now also go when it finds the disk full, so a wrong guess blocks a title for a week at most.

**What can't be fixed.** A new file for a title that would have fitted only in the paused one's looks just like an update of that file, so that title still loses its rows. With no guess at all, the update would fail in every run. This is a known issue.

**What was rejected.** The title's name would be a better sign of an update, but rows don't record it, and a publisher may give each version its own. Rows can be too large to set aside in memory for a trial of `open`.

A title's own rows also still block a storage that reserves at its first `write`. To delete them would not help, since the next run could receive as many again before that `write`.

**What the fix broke.** A storage may have part of its room for another reason, such as an installed version. The next tester showed an update from 30 to 36 MB that had passed, and now failed in every run. That is worse than lost rows, which cost only time.
So the wider guess is back, but only for rows that a failed run has already spared since their last use. `rows_go_for_an_update_in_place_once_it_has_failed_twice` fails without that.
That test then failed 3 runs of 150. A child process that another thread is starting shares a deleted file until it has `exec`ed, so the room came back late. Deleted rows are now emptied too.

**Cost.** Such an update takes one failed run. A user who twice asks for a title that nearly fits can still lose every paused title's rows.

**Tests.** `no_rows_go_on_a_guess_that_would_cost_a_second_title_its_own`, `no_rows_go_on_a_guess_that_does_not_explain_the_failure` and `abandoned_rows_go_though_they_keep_the_sink_from_opening`. Each fails without the fix.
