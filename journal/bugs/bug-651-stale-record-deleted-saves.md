# Bug 651: a record that had outlived its folder deleted the player's files

**Found by** the tester of real installations, and the tester of leads.

**How it showed.** A player deleted the game, put their saves back from a backup, and installed. The saves were deleted or overwritten.

**Cause.** `FOLDER.tidecast` is found by its path alone, and every name in it counted as the build's.

**Fix.** A record only says which hashes to look for. `update/claim.rs` calls a file the build's if its bytes are. Tying the record to the folder's inode was considered and dropped: it would not cover a folder that was emptied, and would break a copy. See [the entry on the design](../one-transaction-for-a-folder.md).

**Cost.** A file that a build drops is read before it is deleted.

**Test.** `neither_a_stale_record_nor_a_guess_makes_a_save_the_builds`.
