# Bug 1445: a write during the last sync was called verified

**Found by** a tester whose program wrote to partial files at random, in 2 runs of 107. Version 0.6 has it too.

**How it showed.** `get` exited 0 with the title's hash, and the file had other bytes.

**Cause.** The last look at the file's stamp came before its permissions were set and synced, since those move the stamp. On a busy disk that sync is long.

**Fix.** The stamp is taken again once the permissions are set, and must differ only in its change time. It is looked at once more after the sync, just before the rename. A write then fails the download, and the same command mends the file.

**Cost.** Two more system calls.

**Test.** `tests/regressions/installs/write-during-the-last-sync-is-not-verified.py`, which fails without the fix.
