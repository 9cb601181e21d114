# Bug 723: a move that had been taken back was made when half of a backlog was confirmed

**Found by** the tester of the record of commands.

**How it showed.** In an outage, a live branch was moved to a private beta and back. The archive then took only the first entries, and the branch's players installed the beta.

**Cause.** A rollback counted as a grant, and so waited for the archive. It only takes access away.

**Fix.** Edges serve a rollback as soon as it is committed.

**Cost.** `branch list` waits up to 4 s while a rollback is unconfirmed.

**Test.** `a_move_that_was_taken_back_is_not_made_while_the_archive_has_only_the_move`. It was seen to fail without the fix.
