# Bug 658: an update with no patch ruined the old build before the new one had come

**Found by** the tester of folders.

**How it showed.** The line failed after 48 of 66 MB. The old pack had been punched, so no build could be played.

**Cause.** Single frames were fetched 32 MiB at a time as they were applied. Only a whole download was waited for.

**Fix.** The update works out which pieces the patches will fail to give, and stores and checks those frames of the full title before it writes a journal.

**Cost.** Those frames need room, and are no longer applied as they arrive. A patch after the first can't be tried ahead, so each of its frames that reads a damaged piece is fetched whole.

**Test.** `every_byte_has_come_before_there_is_a_journal`.
