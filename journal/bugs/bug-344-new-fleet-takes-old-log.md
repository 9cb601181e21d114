# Bug 344: a new fleet on the old hosts took the old fleet's log

**Found by** the tester of the operator's tools, who followed the recipe for a stolen `authority.key`.

**How it showed.** The new folders were installed over the old ones. After `restore --resume`, a token of the old `token.key` opened a title that only the new fleet had published.

**Cause.** Nothing tied a `data_dir` to its fleet's authority.

**Fix.** An edge leaves an empty file there that is named after the authority, and does not start if it finds another's. The recipe now says to empty `data_dir`.

**What it can't catch.** A `data_dir` that 0.4 has never opened has no such file, and goes to the first fleet that opens it.

**Test.** `edges::an_edge_refuses_the_data_of_another_fleet`.
