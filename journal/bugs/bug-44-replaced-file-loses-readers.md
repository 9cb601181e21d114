# Bug 44: a replaced file lost its owner, group and ACL

**Found by** the tester of the clients, and by the tester who ran the product as it is run in the field.

**How it showed.** After root had patched a user's 0600 file, that user could not read it. With an ACL it was worse: the named reader was locked out, and the owner's group, which had been denied, could read.

**Cause.** Only the mode was copied, and with an ACL the mode's group bits are its mask. It was also copied only at the end, so for the whole download anyone could read the partial file and its rows.

**Fix.** The partial file and the rows get the old file's owner, group, mode and ACL before anything is fetched, and the partial file again at the end. An ACL that a new file inherits from its folder is removed. Each step may fail,
so the outcome is read back and compared. The download is refused unless it has the same readers. An owner or a group that is treated like everyone may differ, and another group then gets only what everyone has.

**What was rejected.** Keeping the working files private until the end: a user who deletes the old version to make room would have been left with a 0600 file. Writing a new ACL that names the old owner was rejected as
a surprise, which not every file system can store.

**Cost.** A member of a group can no longer replace another member's 0660 file. That used to work, and took the file from its owner.

**NFSv4.** The first fix passed on only POSIX ACLs, as a later tester read in the code. `system.nfs4_acl` is now passed on and compared too. Our kernel has no NFS, and no local file system takes that attribute, so CI has no test of it.
It was checked by hand with `get` on a FUSE file system that stores the attribute, which lost it before the change and kept it afterwards. It has not met a real NFS server.

Security labels, and the ACLs of SMB and NTFS, followed in [bug 362](bug-362-labels-and-special-bits.md).

**Tests.** `tests/replacing.rs` in `tidecast-console`. Its tests of owners, groups and ACLs fail if only the mode is passed on.
