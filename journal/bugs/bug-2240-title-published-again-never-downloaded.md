# Bug 2240: a title that another publisher brought back never downloaded

**Found by** a tester. A studio's title was withdrawn, and the operator published the same file again. Every edge had a whole copy, but those that had served the title before answered `Busy` for ever.

**Cause.** A title that returns keeps its ID, and moves to its new publisher's copy. The sender kept the first `Title` that it saw for each ID, and so read from the copy that had been freed.

**Fix.** Each of the three holders now compares the copy too. The keyring is replaced. A session that slept through both changes is refused as one whose publish was lost, and its next hello gets the new copy. The channels' state is made afresh at an edge that never saw the withdrawal. The studio is not put in the ID, since the history compares IDs to tell which of a preload's parts are open.

**Tests.** `title-published-again-by-another-never-downloads.py` and `a_title_that_returns_with_another_copy_is_read_from_that`.
