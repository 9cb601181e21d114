# Bug 1880: on another user's exFAT, a save got a build's bytes after its own

**Found by** the author of the fix for [bug 1440](bug-1440-uncopyable-file-replaced-a-save.md), as what it left.

**How it showed.** Through FUSE, exFAT has no hard links and no rename that spares a file, so a file gets its name by a copy. On another user's mount that copy had no lease. A game that saved under the name in that instant shared the file with it.

**Cause.** We wrote under a game's name with nothing to keep the game out.

**No copy without a lease can be safe.** A game saves in one of two ways, and each way to name a file loses to one of them:

| Design | What defeats it |
|---|---|
| Create the name, and fill it | The game opens and empties the file, we write, and it writes. Our write looks just as it would with no game |
| The same, and cut our bytes off afterwards | The position after an append shows where they landed, but not how many the game then wrote over |
| Create the name, hold it open, rename over it, and rescue what it got | The game renames its own file onto the name between our two calls |
| Move the parent folder aside for the rename | A game that has the folder open still reaches it |
| Shut the game out by a mode, or by running the file | That user can set no mode, and a running file shuts us out too |

**Fix.** A copy always has a lease. A disk that needs copies and gives none is refused as unfit, before any change, in words that name the cause. Where only one file needs a copy, as another user's does on NFS, it gets a random name, as an unreadable one does.

**Cost.** Bug 1440 rejected this, for the sake of those mounts. But that user can set no mode there, so every build was already refused unless all its changed files had mode 777. Desktops mount a card for the user who is logged in, and that works as before. A network disk with neither links nor such renames is now refused too.

**Tests.** `tests/regressions/installs/save-during-a-copy-on-exfat-is-appended-to.py`, which was expected to fail.
