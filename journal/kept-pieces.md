# Keep the pieces of a long file that differ

## The problem

A file of over 64 MiB that was mostly the build's counted as damaged, and any update overwrote it with no copy. A mod of 5 MiB in a pack of 80 MiB was gone
after an update of another file, with exit 0. The rule was a guess: nothing on a disk tells a mod from rot ([654](bugs/bug-654-repair-wiped-a-save.md),
[675](bugs/bug-675-long-save-was-repaired.md)). It was there because to keep the whole file would make one rotten byte cost a second copy of 100 GB.

## The options

None but the last was built, so the others have reasons and no numbers.

| Option | Outcome |
|---|---|
| Keep every differing file whole | One rotten byte needs the room of the pack |
| Refuse, and let a launcher ask | A repair of rot then needs a player's consent to lose bytes that nobody can show them |
| A sparse copy with only the differing pieces | exFAT has no holes, a backup fills them, and zeros that the player wrote look like holes |
| Keep what differs from the *new* build | The file could be put back at once. But a shifted pack differs everywhere, which is the second copy again |
| **Keep what differs from the nearest build, with offsets and the hashes of the whole file** | Chosen. A rotten byte costs 1 MiB, and 16 bytes for each MiB of the file |

The guess is still made, but it now only chooses the form in which bytes are kept. A whole file is of more use to a player, so a short one, or one that is mostly
not the build's, stays whole. A long file whose name the build drops stays where it is, since it may be a save that the game still reads. Only if the update then
does not fit is it tried again with such files in pieces. Otherwise a renamed pack with one rotten byte would need its room twice.

## One gate

An update could already harm only what is in its work folder, and files got there only by moves that can be undone. Repairs, rollbacks, `--replace`, freeing for room
and deleting all come after that point. So the rule is in `keeping.rs` alone: before the journal binds, each file that has left must have the hashes that were
claimed, and its pieces file is read back from the disk under its final name. The rule reads no file that stays, so a quicker check of those can't weaken it.

At first a long file was not hashed a second time if its disk had a change time and that showed no write. [That lost a mod on tmpfs](bugs/bug-2120-mapped-mod-was-overwritten.md), so now every one is.

## The way back

Pieces mean something only among the bytes that were around them. So `put_back` checks that the result is the player's file exactly, and otherwise names the build
to install. That build may be withdrawn, so a caller can ask for any version. Either way it overwrites only pieces of the installed build, or it would itself
destroy a later mod. It leaves the pieces file, which the next update finds and does not write again.

`Replaced::kept_as` stays empty for such a file, and `pieces` is a new field. A launcher of 0.6 may rename `kept_as` over the file, which would wreck a pack.

## What is left

Sectors that can't be read when the pieces are copied are not kept. The rest of their piece is. A single-file title has no record of its earlier version, so
`get -o FILE` and `--in-place` still replace whatever the file has, as they are asked to.

## Tests

`tidecast-builds/tests/updates/long_files.rs` has each kind of change, kills and power cuts, damaged pieces, a disk with no times and disks with little room.
