# Bug 655: an update zeroed a file outside the folder, and wiped a save made during the download

**Found by** the tester of folders.

**How it showed.** A mod manager hard-linked a pack into the game during the download, and all 24 MiB of it became zeros. In another run the player saved to a slot that had been empty at the start, and it was emptied again.

**Cause.** What could be punched or replaced was decided when the download began, and done to whatever had those paths when it ended.

**Fix.** The folder is surveyed again just before the journal. Each claimed file then moves into the work folder, and its links, users and hashes are checked once more there. Any difference undoes the moves and starts a new round. `update/guard.rs` lets nothing be written outside the work folder.

**Cost.** Two renames for each changed file, and a second read of each that is no longer than 64 MiB.

**Test.** `a_save_survives_whichever_step_it_is_made_at`, and `no_byte_of_a_players_is_lost_and_a_folder_with_no_journal_is_a_build`.
