# A download deletes only its own files

## The problem

A storage with no scratch path keeps its rows in a folder that all of a user's downloads share. Version 0.4 deleted paused titles' rows there when another title seemed to lack room.
It was never told how much that title lacked, nor on which disk, so `scratch/temporary.rs` had three tiers of guesses, and remembered one in a file's sticky bit
([460](bugs/bug-460-rows-go-on-a-guess.md), [461](bugs/bug-461-resume-finds-its-rows-locked.md)). Two scripts showed what was still wrong:

- A title of 180 MB that could not fit cost a paused title all of its 30 MB.
- A storage that reserves 40 MB at its first write failed in every run, with 55 MB for it and its own rows.

## The options

| Option | Outcome |
|---|---|
| Require a scratch path | Not built. Every C program that leaves `scratch_path` NULL would fail, against the promise of `libtidecast.so.0`, and its paused rows would not be found |
| Have `open` say what it lacks, and go on deleting | Not built. The library would still choose which of a player's downloads to lose |
| **Keep the shared folder, delete nothing of another title, and offer `paused` and `discard`** | Chosen. `temporary.rs` went from 498 lines to 59 |

The price is that an abandoned download keeps its room until the application discards it. Version 0.4 deleted it after a week, which also ended the download of a player on holiday.
No file's format or place changed, so older partial downloads resume as before. `paused` knows a download by the header of its record or its rows, never by a name alone.

Each of versions 0.1 to 0.4 was interrupted with about 14 MB of a title of 31.5 MB. `paused` listed all four. At 60 Mbit/s, they then cost 19.1, 19.3, 18.1 and 18.6 MB, each within 0.1 MB of what 0.4 took from the same files.

## A title's own rows

They stay too, and the download ends with a full disk. At first they still went if `open` or the very first `write` found a disk full, and the title would fit on the rows' disk only without them. The call was then made again.
That let the second script's storage finish, but it was one more guess, since a storage does not say which disk is full.

| Option | The game's drive is full, and the rows are on another | A storage reserves at its first write, with room for the title but not for its rows too |
|---|---|---|
| Drop the rows and call again | The rows go in vain. By the first write they may be nearly the whole download | It finishes, and fetches those rows again |
| **End the download, and keep the rows** | Nothing is lost | It fails, as in 0.4, until there is room or it reserves in `open` |

A full drive is common, and any storage can reserve in `open`, so the second was chosen. The manual states the room that the other kind needs. Discarding does not help that kind, since new rows come before its first write.

## Another user's files

A partial file that root left used to fail every run of the file's owner. Deleting it would lose its progress, so the download copies it, with its holes, and renames the copy over it.
Nothing in it is trusted: each block is proven again. A file that can't be read is left alone, since its lock can't be seen.

## Tests that were replaced

| Old | New |
|---|---|
| `a_paused_titles_rows_go_just_when_the_next_title_fits_only_without_them`, the 13 unit tests of `temporary.rs`, and `title-that-cant-fit-deletes-rows.py` | `a_paused_titles_rows_stay_until_the_application_discards_them`: the same six storages and three sizes. The race for the lock is `a_download_gets_its_file_though_another_is_looking_at_it` |
| `own-rows-block-storage-that-writes-late.py` | `a_titles_own_rows_block_its_reservation_only_until_the_application_discards_them`, in which the storage then reserves in `open`, and `a_titles_rows_stay_if_it_is_another_disk_that_is_full` |
| `a_partial_file_that_root_left_can_still_block_the_owner_until_it_is_deleted` | `the_owner_takes_over_a_partial_file_that_root_left` and `another_users_download_is_resumed_once_it_has_ended_and_not_before` |
