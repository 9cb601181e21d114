# Bug 2284: a guard by name shut out a preload

**Found by** a tester who guarded a mirror as the manual says.

**What happened.** A player could have the files that begin with `kestrel-1.1`, and was denied its preview, whose file begins with `kestrel-1_1`.

**The cause.** A preview's name has a slash, and a name with any such mark has its dots replaced too.

**The fix.** Launchers of 0.7 know only that file, so it can't be renamed. An export also writes `names/kestrel-1.1~preview`, and a launcher asks for that if the first is denied.

**The cost** is one more file for such a preview, and one more request behind such a guard.

**The test** is `tests/regressions/mirror/guard-by-name-shuts-out-a-preload.py`.
