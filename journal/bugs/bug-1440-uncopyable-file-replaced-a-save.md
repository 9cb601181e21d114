# Bug 1440: on a disk with no hard links, a file that can't be copied replaced a new save

**Found by** the author of the fix for [bug 1260](bug-1260-long-file-replaced-a-save-on-exfat.md), as what it left.

**How it showed.** On exFAT through FUSE, a file that was open, unreadable or another user's got its name by a look and a rename. A save that was made between the two was lost. On a card that root has mounted, every file is another user's, so every name was taken so.

**Cause.** We had concluded that no call could prevent it. But a race needs both sides to pick one name, and we need not pick the game's.

**Fix.** The look and the rename are deleted, so no path leads there.

| The file | What happens now |
|---|---|
| Unreadable | It is renamed to `NAME.yours-` and 16 random digits. If that undoes a refused update, the journal binds, as the old build then lacks a file |
| Open | It waits in the work folder, the journal stays, and the update fails as in use. The next run copies it |
| Another user's | It is copied with no lease, but only by appending, and the copy stops if the length is not its own |
| A link | It is made anew, which replaces nothing |

Two more ways to lose a save were in the tidying after a killed copy. It compared only the ends of a long start, so a mod in the middle went with it. And a save that it had taken by mistake was renamed back, or deleted if the name was taken again. It now compares every byte, and gives such a save back by a copy or under a random name.

**What was rejected.** To refuse every disk that gives no lease would have been shorter, but would also refuse network disks that have no hard links, and could not undo a move of another user's file. A random name for every file that is kept would spare their copies, but would make the usual case ugly for the sake of a rare one.

**A wrong guess.** We took a card that root has mounted for a common case. The script showed that a player there can set no mode, so only a build with the card's own modes could ever be installed. Any other failed after the old build had gone, if every file changed. A trial now finds that out first.

**Cost.** Such a player's files are now written twice too. With no lease, a save could still get the build's bytes after its own, which is [bug 1880](bug-1880-save-was-appended-to.md).

**Tests.** `a_save_under_the_name_of_an_open_file_survives_such_a_disk_too`, which was expected to fail before, the other tests in `copies.rs`, two in `other_disks.rs`, and `tests/regressions/installs/no-rename-takes-a-games-name-on-exfat.py`, which fails with 0.6.
