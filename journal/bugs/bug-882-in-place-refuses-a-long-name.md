# Bug 882: `get --in-place` refused a long name

**Found by** the tester of the fix for [bug 604](bug-604-in-place-trusted-its-first-look.md), which caused it.

**How it showed.** A file whose name had 241 bytes failed with "File name too long", though a plain `get` took it.

**Cause.** The new working file had a longer extension than any other.

**Fix.** It is now `PATH.partial-new`, which is no longer than that of the rows.

**Cost.** None.

**Test.** `tests/known-issues/files/in-place-refuses-a-long-name.py`.
