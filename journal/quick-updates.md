# An update costs what changed

## The problem

Every run hashed the whole game, on purpose, so that it could say "verified". A hotfix of 233 bytes to a game of 2.2 GB took 8 s on NVMe and 75 s on a hard disk ([the rows](rows-for-folders.md)). It also reset each file that the player had changed, though the update had nothing to do with it.

The record already had each file's *stamp*: its size, times and inode. But stamps lie. exFAT has no change time, tools restore the time of writing, and rot changes nothing.

## The design

A stamp has three uses, and none lets a byte go.

| The file | What its stamp does | What is read |
|---|---|---|
| Both builds agree on it, and the stamp fits | Excuses it | Nothing |
| Both agree, and the stamp does not fit | Nothing | All of it, unless its length tells. If it differs it is left and listed, and its new stamp says so |
| It must change or go | Says what to plan for | All of it, after it has moved to the work folder and before the journal binds |
| It is long, and is mended in place | The same, and excuses the pieces that stay | The pieces that are replaced, before and after |

### Where the old bytes are hashed

| Option | Why not, or why |
|---|---|
| In the survey, and again after the move, as before | It reads each short file twice. The second read is the one that counts, since nothing can change the file there |
| In the survey alone, if the file's times are old enough | It needs a margin for each file system's clock, and the download would wait for it |
| As the patch reads them | A patch reads scraps, and not whole pieces. It would save one read of 0.75 GB in the real update, an estimated 0.4 s on NVMe |
| After the move alone | Chosen. [The gate](kept-pieces.md#one-gate) was there already |

If a file is not what its stamp promised, the moves are undone and the round starts again. Then no stamp is believed for any file that leaves. Otherwise six lying stamps would use up the five rounds on every run, on a disk whose moves change no stamp.

### A long file's unread pieces

To read a whole pack for a hotfix inside it would miss the aim. But the pack goes through the work folder, where an update may harm anything, and the old rule was that every byte there is a build's or has been kept. A crash would break that. The next run would hash the pack, take a hidden mod for a piece that was never written, and overwrite it.

| Option | Why not, or why |
|---|---|
| Write in place under the game's name, with a log to undo it | It gives up the guard that nothing outside the work folder is written |
| Trust the stamp again after a crash | The next run may want another build, which deletes the pack |
| Note it in the journal | A journal can be damaged |
| An empty file beside it as a mark | Chosen. A round that finds one reads the pack, and keeps the unread pieces that differ |

So a crash in the instant of the commit costs one read of the pack. Files of up to 64 MiB are always read whole, which keeps the rare path rare.

### One glance

With no reads left, the time went on names. An update surveys the folder four times, and each listed and looked at all 28,000 files. A *glance* now looks once at each file that both builds agree on, and surveys skip the folders in which all was as recorded. A second glance at the end finds what the player changed during the download.

### What is left alone

A missing file comes back. That harms nothing of the player's, and a game that lacks a file which a virus scanner took does not start. A run with nothing to update makes a full check, so the plain way to repair is as it was. A launcher that only wants to know [asks for a plan](one-figure-and-a-plan.md).

A journal says whether its update is quick. One that does not, as after damage or from 0.6, may have changed files that no build in it accounts for, and those must not pass for the player's.
