# Bug 362: a replaced file lost its label, some kinds of ACL, and part of its mode

**Found by** the tester of the console's files, and by reading what bug 44 had left.

**How it showed.** After `get`, a file of mode 2755 had 755, and its `security.selinux` was gone.

**Cause.** Two kinds of ACL were passed on by name, and only nine bits of the mode.

**Fix.** Every attribute in the `security.` and `system.` namespaces is passed on, with the ACLs that file systems have without listing them. They are read back, and any difference refuses the download before it starts.
Those that vouch for the old bytes or give them privileges are left out. The other three bits of the mode are set once the file is whole, but never for another owner or group.

**Cost.** A user who may not set a file's label can no longer replace that file.

**What was not tried.** Our kernel enforces no SELinux policy and mounts no SMB share, so labels were only stored and compared, and `system.cifs_acl` has met no server.

**Tests.** `a_label_is_passed_on_or_the_download_is_refused` and `a_program_runs_as_the_same_user_and_group_as_before_or_as_its_caller`. Both fail without the fix.

## Three leads from the next tester

- `security.SMACK64EXEC` was passed on, which gives new bytes the old ones' privileges. It is now left out, and the test of labels fails without that.
- A set-group-ID bit was once lost. Of 24 mixes of user, group, mode and folder, `get` lost it just when the user was outside the file's group. A set-group-ID folder still gives the file that group, but Linux lets no such user set the bit.
  It decides no reader, so the download is not refused. `a_user_outside_the_group_keeps_a_folders_group_but_no_set_group_id_bit` records that.
- A label that only root can remove, on a partial file that root left, fails every run of the owner. So does a partial file that the owner may not write. The first error named neither the file nor the way out, and now names both.
  The rest is a known issue, because the only cure is to delete another user's progress unasked. Its test is `a_partial_file_that_root_left_can_still_block_the_owner_until_it_is_deleted`.
