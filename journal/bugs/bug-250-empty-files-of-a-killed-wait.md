# Bug 250: the empty files of a killed wait kept their private mode

**Found by** the tester of the fixes to the console's files.

**How it showed.** After one user's `get --wait` was killed, every run of the file's owner failed with "Permission denied". If the old file was deleted after such a kill, the new one got mode 600.

**Cause.** The fix of bug 247 made working files private until the title is known, and a later run used them as they were.

**Fix.** A working file that is empty and not seen to be locked is deleted and made afresh.

**Cost.** The lock on another user's private file can't be seen. So a second user's download now takes the place of one that is still waiting, which looks for its files again at the release, and fails if they are in use.

**Tests.** `the_empty_files_of_a_killed_wait_decide_nothing`. It fails without the fix.

## In a sticky folder

A later tester found that the owner could not delete root's empty files there. Root now gives them to the old file's owner as it makes them, still private. A user who is not root can't do that, and the error then names the file that is in the way.

**Test.** `the_files_of_roots_wait_belong_to_the_old_ones_owner_who_may_have_to_delete_them`, which fails without the fix.

## A wait whose lock can be seen

The same tester read that a second user also took over a running wait whose files everyone could read. A user who may not write a file now looks for its lock by reading, and is told that it is in use.

**Test.** `another_users_wait_is_left_alone_if_its_lock_can_be_seen`, which fails without the fix. It was not run through `get`.
