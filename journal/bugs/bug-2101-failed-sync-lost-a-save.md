# Bug 2101: a failed sync of the journal lost a save

**Found by** the tester of clients.

**How it showed.** The sync after the binding journal's rename failed, and the undoing that followed was cut short. The next run exited 0, deleted a save and a mod's pieces, and said that it had kept them.

**Cause.** `clear` took any error of the journal's write to mean that the old journal still stood, and undid its moves. But that write can fail after its rename. Undoing first brings the player's files back into the work folder, and a binding journal has the next run delete what is there.

**Fix.** The write is now two steps. A failure to draft the journal is undone as before. From the rename on nothing is undone, and the next run goes by whichever journal it finds, as after a power cut at that moment.

**Cost.** After such an error the game is not whole until the next run.

**Test.** `tests/regressions/clients/failed-sync-of-the-journal-loses-a-save.py`.
