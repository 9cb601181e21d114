# Bug 822: one command as root shut a folder's owner out

**Found by** the tester of backup and recovery.

**How it showed.** `status` as root left a `revoked.crl` that only root could read. Its owner's commands then said that no edge answers.

**Cause.** A replaced file belonged to whoever replaced it. The same held for renewed keys, new edges' folders, the lock and the copy of the history.

**Fix.** The one function that writes these files keeps the old file's owner, or takes the folder's. Only the owner's `status` saves what it learns. A list that can't be read is now named as the cause.

**Cost.** None.

**Test.** `roots_commands_leave_every_file_to_the_folders_owner`.
