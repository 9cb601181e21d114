# Bug 2270: another user's record made an install delete saves

**Found by** a tester who looked at what the code assumes of a shared machine.

**What happened.** A player's folder had saves and no record, and stood where anyone may make files. Another user published a copy of the saves as a build, and left its record at `FOLDER.tidecast`. The player's install took the saves for an old version's files and deleted them.

**The cause.** Versions before 0.7 kept the record beside the folder, and `traces` still read that file whoever owned it, through any link and at any length.

**The fix.** It counts only as a regular file of the folder's owner, the present user or root, of at most 256 MiB. One that can't be read counts as none. We did not also strip its product, as the tester proposed, since whoever may write that file can already delete the saves.

**The cost.** If a second user installed into somebody's shared folder with 0.6, a third now updates it as a folder with no record.

**The test** is `tests/regressions/specs/another-users-record-makes-an-install-delete-saves.py`.
