# Bug 1301: `publish` exited 0 though the edges had lost a part of its build

**Found by** the tester of the core, in a record of clients' requests with wiped disks.

**How it showed.** Every copy of a build's full title was lost while its patches were sent. The command listed the index and exited 0, and players were told that the operator must publish again.

**Cause.** Each title was checked before and after its own listing, but no part was checked again before the index was listed.

**Fix.** Before and after it lists the index, `publish` sends again each part that `status` would show as short of copies. A part that waits for the archive is left out, since that publish exits 3 anyway.

**Cost.** Two more rounds of questions to the edges, which take 0.4 s each if one is down.

**Test.** `tests/known-issues/history/publish-succeeds-though-its-full-title-is-gone.py`, which was seen to fail without the fix.
