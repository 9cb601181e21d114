# One transaction for a folder

Testers found over thirty ways in which an update lost a player's file or left a broken game (bugs 650 to 671). Two mistakes caused most of them. A name was taken for ownership, and one update was committed as several.

## Whose a half-done file is

An update punches old files to stay within its room, and a punched file matches no hash. So bytes alone can't tell it from a player's file after a kill. These options were weighed, and only the last was built.

| Option | Why not, or why |
|---|---|
| Never punch | It needs room for a second copy of every changed pack |
| List the claimed inodes in the journal | FUSE and exFAT number them afresh at each mount, and `cp` over a file keeps its inode |
| Move claimed files into `.tidecast` | A file's location survives any crash, and no player or game writes there. The move is also the truest test for mounts, immutable files and rights |

The moves are listed in the journal before they are made, and any failure or crash undoes them. The journal is then rewritten as *binding*, and only after that is a byte freed. A game that is started in spite of the journal now finds files missing, where it used to read zeros.

The new notes are in the journal itself, as a zstd frame that 0.5 skips. A second file would have needed a rule for when the two disagree.

## Builds on the way

A piece that a patch leaves out has the same path and offset in the build before. So each build on the way needs only a folder of its changed pieces and one bit a piece, and a read walks back until it finds the build that made it. One schedule frees old and passing pieces for the whole route, and gives one figure for room.

Always abandoning an unfinished target would be simplest. But a kill followed by a hotfix would then cost every changed pack in full. So the stored route is finished first, under the same journal, and is abandoned only if that fails.

## What the seeded test found

`meddling.rs` lets a player save, link and open files before any change or sync of an update, over chains, rollbacks, kills, power cuts and lost records. Seeds 0 to 256 passed. Seed 257 left a folder that was no build and had no journal. The player had made a file under the name of a folder that the update had just removed, so the undoing could not put that folder back. The journal now stays in that case.

## Cost

These ran on ext4 in a loop device, by unicast, on a very busy machine. The new program was a development build. Old and new ran alternately, three times each. The times are in seconds.

| | 0.5 | Now |
|---|---|---|
| One pack of 256 MiB: install | 5.4 to 5.7 | 5.0 to 5.3 |
| Shift all of it | 0.68 to 0.76 | 1.1 to 1.5 |
| Check it | 0.09 to 0.13 | 0.18 to 0.22 |
| 30,000 small files: install | 4.2 to 4.4 | 7.7 to 8.6 |
| Change them all | 4.8 to 5.8, in 26 MB | 16 to 26, in 66 MB |
| Check them | 0.55 to 0.67 | 1.8 to 2.4 |

A check used to read the page cache and now reads the disk, so a slow disk will show a larger gap. Memory grows by about 1 kB for each changed file. It was not profiled, and nothing near the limit of 2,000,000 entries was run.
