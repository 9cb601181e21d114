# Bug 253: a public file with an ACL was refused to a user outside its group

**Found by** the tester of the fixes to the console's files.

**How it showed.** Everyone could read a file, and its ACL let a second user write it. That user was refused, because "other users would be able to read it".

**Cause.** The ACL was dropped if the group could not be passed on, and the fix of bug 247 still required the same ACL.

**Fix.** An ACL that lets everyone read is passed on, and gives the new group only what everyone has, as a mode does. ACLs are compared only if they deny reading.

**Cost.** As with a mode, the old owner and group keep only the rights that the ACL names them for, or that everyone has.

**Tests.** `an_acl_that_lets_everyone_read_gives_another_group_only_what_everyone_has`. It fails without the fix.
