# Bug 659: one failed read deleted the journal

**Found by** the tester of leads.

**How it showed.** A read of the journal failed with EIO, and the folder was left with no journal and a pack of zeros.

**Cause.** A failed read gave zeros, and zeros were taken for a journal whose writing had been cut short.

**Fix.** A failed read is an error. The journal is written by a rename, and one with a bad checksum stays until the folder is a whole build.

**Cost.** A damaged journal may cost a download of every changed file.

**Test.** `a_journal_stays_if_it_cannot_be_read_and_until_the_folder_is_whole_if_it_is_damaged`, and `tests/known-issues/installs/read-error-deletes-the-journal.py`. The tester's script watched the pack lose blocks under its own name, which [bug 655](bug-655-update-acted-on-an-old-look.md) forbids, so this one watches it in the work folder.
