# Bug 2273: exports and spools locked folders

**Found by** a tester who looked at what the code assumes of a shared machine or disk.

**What happened.** Two machines mounted one export, and one's `refresh` undid the other's withdrawal. Another user's lock on `/tmp` hung `import` in silence. And a user who swapped a folder for a link, in a false spool that root was clearing away, had root change the modes of any folder.

**The cause.** All of these took `flock` on a folder. NFS and FUSE pass that on only for files, and anyone who can read a folder can hold its lock. Clearing took any unlocked folder with the right prefix for a dead spool, and walked it by path.

**The fix.** An export's lock is the file `private/lock`, and a step says so when it waits. It also takes the old lock, for the sake of 0.7, but waits only 10 s for that. A spool has a lock file inside it, which is empty until it is locked, so nothing needs to lock the parent. Only the user's own spools are cleared, through a descriptor that was opened without following a link.

**The cost.** A publish that is killed in the moment before it locks its spool leaves an empty folder. A step of 0.7 that runs for over 10 s on the same machine is no longer waited for. No real NFS was tried.

**The tests** are `a_spool_whose_lock_another_machine_holds_stays_until_that_lets_go`, and `shared-export-undoes-a-withdrawal.py`, `another-users-lock-on-tmp-hangs-an-import.py` and `import-by-root-shuts-a-folder-that-another-user-names.py` in `tests/regressions/specs`.
