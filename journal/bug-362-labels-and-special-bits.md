# Bug 362: a replaced file lost its label, some kinds of ACL, and part of its mode

**Found by** the tester of the console's files, and by reading what bug 44 had left.

**How it showed.** After `get`, a file of mode 2755 had 755, and its `security.selinux` was gone.

**Cause.** Two kinds of ACL were passed on by name, and only nine bits of the mode.

**Fix.** Every attribute in the `security.` and `system.` namespaces is passed on, with the ACLs that file systems have without listing them. They are read back, and any difference refuses the download before it starts.
Those that vouch for the old bytes or give them privileges are left out. The other three bits of the mode are set once the file is whole, but never for another owner or group.

**Cost.** A user who may not set a file's label can no longer replace that file.

**What was not tried.** Our kernel enforces no SELinux policy and mounts no SMB share, so labels were only stored and compared, and `system.cifs_acl` has met no server.

**Tests.** `a_label_is_passed_on_or_the_download_is_refused` and `a_program_runs_as_the_same_user_and_group_as_before_or_as_its_caller`. Both fail without the fix.
