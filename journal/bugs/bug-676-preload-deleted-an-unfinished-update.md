# Bug 676: a preload deleted the bytes of an update that had begun

**Found by** the tester of clients.

**How it showed.** The update to a preloaded build was killed under its journal, and the next build was then preloaded. The game could not be played until 22 MB had come again.

**Cause.** A folder keeps one preload, and the first still counted as one while the journal needed it.

**Fix.** A preload spares the files of the journal's target.

**Cost.** Room for two, until that update ends.

**Test.** `the_next_preload_spares_the_files_of_an_update_that_has_begun_to_use_the_last`, which failed without the fix.
