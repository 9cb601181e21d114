# Bug 680: a folder that had moved without its record was refused a declared version

**Found by** the tester of players.

**How it showed.** `kestrel-42` could not go back to `kestrel-41`, which it was published `--from`.

**Cause.** The folder's attribute named its build, but not its kin or its branch.

**Fix.** It now has the branch and the nearest eight kin.

**Cost.** A copy that drops attributes still needs `--replace` for such a rollback.

**Test.** `tests/known-issues/installs/moved-folder-forgets-its-declared-kin.py`, which failed for the tester.
