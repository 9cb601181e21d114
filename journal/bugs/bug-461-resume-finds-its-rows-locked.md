# Bug 461: a download could lose its rows to another that only looked at them

**Found by** the tester of the fixes to the console's files, by reading.

**How it showed.** A download that is short of room locks other titles' temporary rows while it decides whether to delete them. One of those titles that resumed just then received everything again, and kept none of that at a cancel.

**Cause.** It took any lock for a second download of its own title, and so used a new file with no name.

**Fix.** A download that only looks takes a shared lock, and one that resumes waits for such a lock to end. If its file was deleted meanwhile, it makes another under the same name.

**Cost.** If the process that looks is frozen, the resume waits 5 s before it goes on without its rows.

**Test.** `a_download_gets_its_rows_though_another_is_deciding_whether_to_delete_them`, which fails without the fix. With the C library, the lock was held by a script, since the real window is too short to hit at will.

A later tester read that the shared lock was taken on a file that was open only for writing, which NFS refuses. It is now open for reading too. That was not run on NFS, and has no test.
