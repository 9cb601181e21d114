# Bug 1274: an update of many files asked twice for the room of its bookkeeping

**Found by** the tester of players.

**How it showed.** On ext4, an update that added 25,000 files was given just the room that it asked for. It staged everything and was refused. If it was killed under its journal, every later run was refused, and the game was broken meanwhile.

**Cause.** Each check asked for all the room of the bookkeeping, though the journal and the names of the staged files had taken some. With so many files, that was more than the fixed spare room.

**Fix.** Once an update has begun, it is refused only if it lacks half of that room. It needs as much as before to begin, and frees old bytes as early as before.

**Cost.** The half is an estimate, as the whole is. Very long paths were not tried.

**Tests.** `killed-update-of-many-files-leaves-no-game.py` and `update-that-fits-is-refused-after-staging.py` in `tests/known-issues/installs`, which the tester saw fail without the fix.
