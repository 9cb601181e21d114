# Bug 405: A deleted title kept a gateway's disk full

Found by the tester of the fourth fixes to the gateway.

**How it showed.** A title's folder was deleted from the store. The next title got 507, though the store was empty.

**Cause.** The gateway held the deleted file open. It evicted nothing, since a missing folder seemed to free no room.

**Fix.** A whole title whose file is gone is closed within a second of its last response. The case passes.

**Cost.** The gateway looks for each open title's file once a second.

**Test.** `a_deleted_title_gives_its_room_back`. It fails with the fix taken out.
