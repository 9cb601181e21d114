# Updating in place

## The problem

An update had to fit in the patch, the build's growth and a tenth of the build, even if the build is one pack. It also had to resume to the exact folder after a power cut at any moment.

## The options

These were weighed on paper, and only the third was built.

| Option | Room | Writes |
|---|---|---|
| Overwrite the old file, and keep aside the old bytes that are still needed | Up to half of a pack whose assets are reordered | Each shifted piece twice, since a torn write destroys its own source |
| Write a new file, and punch holes in the old one after each block's last use | A few percent | All 48 GB, for a hotfix of one byte |
| **Stage only the new pieces in a sparse file, punching as above. Then copy the smaller share into the file that has the larger** | A few percent | The changed pieces, and at most as many again |

A repair is the same step with the same build on both sides, and a first install is the same step from the empty build.

**The journal holds no progress.** It has only the new manifest and the title's name. A resumed update finds out by their hashes which pieces are in place or staged, so damage, a torn write and a lost work folder
are one case. The order of syncs matters only for the cost: without it the folder would still come out right, but from the full title.

**Old bytes go as late as they may.** Nothing is freed until the download is whole and its remaining frames have been inflated once. So a player whose line fails keeps a game that runs, and a bad frame
at the end of a patch is found before anything has changed. Until then an update stages up to its growth and a twentieth of the build, while bytes still arrive. That overlap is real only by unicast, as a channel's bytes are proven near the end.

**The record is beside the folder**, so that the folder is exactly what was published. The work folder is inside it, so that renames stay on one disk.

## What the tests found

The tests run updates on a disk in memory that loses power, keeping any of the unsynced writes and a prefix of the renames. Over 300 seeded kills and power cuts each resume to the exact folder, and take no byte besides their patches.
A second test adds damage, and changes the build that is wanted between crashes. It found a bug: after a patch had begun to free bytes, a fall back on the full title punched that download before it was whole.

Those tests missed a worse one, since their downloads are read from memory. A real download checks each block as it is read, and an update freed applied frames up to the byte, which spoiled the block that the next frame began in.
So a patch of more than one block failed once, and worked on the second run. The tests with a fleet had only patches of one block, and now have a longer one.

## Measured

`examples/measure.rs` applied each patch three times to a fresh copy on tmpfs, in the dev profile on a busy machine. The time includes reading every file first, and reading back what was written.

| | Wesnoth | Zip | Warzone | Panda3D | 0 A.D. |
|---|---|---|---|---|---|
| The most room taken, MB | 25.3 | 33.7 | 120.1 | 15.8 | 348 |
| The patch, the growth and a tenth, MB | 36 | 42 | 137 | 25 | 524 |
| CPU seconds a GB | 7.8 to 8.4 | 2.3 to 3.1 | 3.2 to 3.8 | 2.3 to 2.9 | 1.9 to 2.2 |
| Memory, MiB | 23 | 13 | 30 | 14 | 31 |

The aim was 3 CPU seconds a GB. Wesnoth misses it widely, as its files average 10 kB, and Warzone narrowly.

A later profile of Wesnoth put 71% of the time in the kernel, with no function above 6%: 165,000 opens and 102,000 stats for 18,299 files, of which 8,303 change. Keeping the last folder open, so that a stat is one call and not three,
gave 6.1, 6.8 and 7.2 CPU seconds a GB, against 6.8, 8.0 and 8.2 in alternate runs. That saves a player 0.15 s, and could describe a folder that has since been replaced, so it was not kept.
The aim is out of reach for such files on this machine. `b3sum` over the folder takes 1.8 CPU seconds a GB and `cp -a` of it takes 3.1, so checking every file, and writing and reading back 45% of them, comes to 4.0 before anything is decompressed.
Later the open folders were kept after all, and [that estimate proved wrong](builds-and-patches.md#the-targets-row-by-row).

With `get` on a fleet of one edge, Warzone's patch of 106.05 MB received 108.4 MB at 100 Mbit/s in each of three runs, which is 1.02 times its size. Wesnoth's 6.69 MB received 7.8 to 7.9. With no cap, a patch of 10.55 MB
received 18.1, as any short title does. The whole command took at most 91 MiB. Thirty-two real kills between two builds of Panda3D each resumed to the exact folder.

## Scale

These are made-up builds, run once each. The files average 2 kB, and a tenth of them change. The disk had no room for a dense pack of 48 GB, so the packs are sparse, with 16 KiB of noise in each MiB and a hundredth of those
changed in place. They show how the bookkeeping grows. They don't show the publisher's summary at its full size, nor a pack whose bytes all shift, for which the largest run is 0 A.D.'s 3.5 GB.

| CPU seconds, and MiB | 50,000 files | 500,000 files | A pack of 6 GB | A pack of 48 GB |
|---|---|---|---|---|
| Making the patch, on three cores | 1.8, 243 | 18.6, 551 | 13.1, 72 | 103.8, 121 |
| Applying it | 1.5, 26 | 18.8, 178 | 2.4, 18 | 16.5, 26 |
| A first install | 2.5, 16 | 30.7, 109 | Not run | Not run |

Ten times the files took twelve times as long to apply, which is a little worse than in step. I have not looked for the cause.

## A player's file under a name that a build adds

A trial with only the manual lost a save. The update overwrote it, since the new build had a file of that name, and the rollback then deleted that. To refuse the update would have stopped every player at once
when a studio starts to ship a file that its game used to write, so the player's file is renamed instead. The rename is synced before the journal is written, because afterwards a half-made file of the build's can have that name.

On a disk that ignores case, a build's own file whose name changes only in case should look like a player's, and be set aside if its bytes changed too. That would waste room and lose nothing. We have not tried it.

## A folder with no record

When such a folder was not recognised, a file that differed from the build's was taken for a damaged copy, and overwritten. It could as well be a player's save. We weighed guessing by shared pieces, but a modded pack shares most of its pieces, and so does a save that began as a template.
Now every such file is set aside, as it is when there is a record. The price is that an unrecognised copy downloads each changed file whole, and keeps the old one until the player deletes it.

## Folders that others have touched

We followed the manual as a user who is not root, through the command and both libraries, with a folder that had a macOS framework, chains of links, read-only and sparse files, and odd names. Releases, rollbacks and preloads were exact.
What failed was a folder that something else had changed.

| What had happened | What went wrong | Now |
|---|---|---|
| One update ran as root, and left files of root's | The next could not write them, and failed under the journal | Such a file is replaced by a rename, like one with a hard link |
| It left a folder of root's | The same | The update is refused before any change |
| `chmod -R 644` | No repair could look inside the folders | They are opened to their owner first |
| Root published a folder of mode 644, or a file of mode 200 | Only root could install it | A manifest may not have such modes |
| A pack had a hard link, and the disk was nearly full | Its copy was not counted, so the disk filled under the journal | The copy is counted |
| Two files were hard links, and one's mode changed | Both changed | The file is replaced |
