# Bug 247: the working files had the wrong permissions, in three ways

**Found by** the tester of the fixes to the console's files.

**How it showed.** While `get --wait` waited to replace a 0600 file, another user could open the partial file, and later read the title through it. Root's interrupted patch of a user's file left a resume record that the user could not write, so every run failed. A second user could not update a file that everyone could read, if it had any ACL.

**Cause.** The fix of bug 44 passed permissions on only once the title was known, left the record out, and took any ACL to make the owner matter.

**Fix.** Beside an old file, working files are made private, and then all three get its permissions. If a file has come or gone by the time that the title is known, an empty partial file is made afresh. An ACL makes the owner matter only if some entry denies reading.

**Cost.** None.

**Tests.** In `tests/replacing.rs`: `a_partial_file_is_private_while_it_waits_for_the_old_ones_permissions`, `the_owner_may_change_under_an_acl_that_lets_everyone_read`, and every replacement now checks the record. Each test that is named fails without its fix.
