# Bug 1262: an unreadable record stopped every update

**Found by** the tester of folders, gateways and the C library.

**How it showed.** With a bad sector in `FOLDER.tidecast`, every update and check failed, even with `--replace`.

**Cause.** The error was passed on, though a record with wrong bytes counts as none.

**Fix.** A record that gives `EIO` twice counts as none too, and the update writes a new one. Any other error still stops it, and so does an unreadable journal, which can't be done without.

**Cost.** If the disk recovers just then, the folder is updated as a copy would be.

**Test.** `tests/known-issues/installs/unreadable-sectors-are-mended.py`. The tester's own script failed before the fix and passes with it.
