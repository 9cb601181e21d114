# Bug 95: the documents contradicted each other in sixteen places

**Found by** a reading of every page, to list the promises.

**How it showed.** The lockout was 25, 26, 27 or 30 s, by the page. An overloaded edge refused joins first on one page and newcomers first on another. Every command was said to exit 0, 1 or 2, and the lab exits 3.

**Cause.** Pages restated a fact that belonged to another, and a change updated only one of them. Some were not contradictions but unnamed differences: the lockout is 25 s from the commit and 30 s from the request.

**Fix.** Each page now says what its figure is counted from, or links to the page that owns it.

**What failed.** The two about overload were first mended by rewording promise 5 until it matched the code. That made the pages agree and the promise weaker, so it was undone.
Where the code does not keep that promise it is a bug, which is part of bug 87.

**Cost.** None.

**Test.** None can show this. `scripts/message_tables.py --check` keeps only the tables of messages true to the code.
