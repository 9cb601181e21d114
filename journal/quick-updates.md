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
| As the patch reads them | A patch reads scraps, and not whole pieces. It would save one read of 0.75 GB in the real update, which the cache now saves if there is memory for it |
| After the move alone | Chosen. [The gate](kept-pieces.md#one-gate) was there already |

If a file is not what its stamp promised, the moves are undone and the round starts again. Then no stamp is believed for any file that leaves. Otherwise a long file with a hidden mod would use up the five rounds on every run, on a disk whose moves change no stamp.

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

## Figures

Each is one run of a development build, on three cores of a machine whose load was over 100. They show bytes well and seconds badly. The game is `debian`, whose update changes 10,618 files of 1.3 GB with a patch of 166 MB.

| `tidecast-bench`, 500 Mbit/s, NVMe, one core, 512 MiB | Seconds | CPU s | Read, of the game's size | [0.6](rows-for-folders.md#figures), on quiet cores |
|---|---|---|---|---|
| The update | **18.1** | 8.2 | 1.78 | 30 to 32 s, 2.68 |
| Its hotfix | **0.53** | 0.35 | 0.00 | 7.7 to 8.2 s, 1.03 |
| A hotfix in one pack of 2.2 GB | 0.20 | 0.04 | 0.01 | Not run |

The aims are 10 s and 0.5 s, and neither is shown for `debian` yet.

These came by unicast over the loopback, to the same modelled drives, with no limit on memory. Each row adds to the one above. The third also has the read-back in the disk's order.

| The update | NVMe, s | Hard disk, s | It was busy, s | GB read |
|---|---|---|---|---|
| Stamps, with old files hashed in one batch | 14.7 | 108 | 97 | 3.88 |
| The next frame's sources are asked for ahead | 11.5 | 99 | 87 | 3.86 |
| Old files that are wholly cached are hashed there | 12.6 | 78 | 73 | 3.55 |
| So are those that are half cached | 13.9 | 70 | 64 | 2.69 |

The times on NVMe are mostly noise. To ask for a whole file in the cache was a wrong guess, since a patch never reads the bytes that it replaces. The hotfix took 0.38 to 0.60 s on NVMe and 0.66 s on the hard disk, with inodes in memory. A full check took 2.2 s on NVMe, now that it reads in one batch.

### What stands in the way

| The update on NVMe | Seconds | The limit |
|---|---|---|
| The line | 3 | 2.7 |
| The drive | 1.7 to 2.1 | The same, for 1.4 GB written and 2.7 to 3.9 read |
| The processor | 7.4 to 8.2 | About 1.1 for the hashes alone, which were 12% of a profile |

One core is the limit. In that profile two thirds were the kernel's: 26% read the patch's sources into the cache, and 28% were the main thread's calls, with about 25 looks and two renames for each changed file. Since then a survey looks once less at each, and ext4 is not asked whether files share blocks. Four surveys and several budgets still look at every changed file. To carry what they found from one to the next is the next step.

About half of a hotfix's processor time is the kernel's, mostly in the two glances. After a restart those must read every inode too, which the benchmark does not model.
