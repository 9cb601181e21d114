# Bug 22: with two admins, `restore` dropped bans and advised undoing newer ones

The tester of the operator's commands found it. The owner published a title and another admin withdrew it. After a restore, the owner was told to publish it, and the other admin that every change was in the fleet. A key's removal was lost in the same way, and one admin was told to unrevoke a console that the other had since revoked again.

`restore` folded one folder's files in the order of their names, compared the outcome with the fleet, skipped whatever the fleet lacked, and marked it all as done. Nothing ordered one folder against another. Bugs 23 to 25, 27 to 29 and 38 had the same root, so the record was designed again. `docs/internals/record.md` has the result.

## What was considered and dropped

- Ordering by the log's index and a count of restores. Two restores from one backup repeat both.
- Having each folder work out its own advice from the marks that its lifts name. It fails on a chain that crosses folders: the owner revokes, a second admin undoes that and revokes again, and the owner undoes that. Neither folder names both bans, so the console would stay out with no word. The log now collects the lifts of every folder and works out the advice, which also makes it repeat.
- Making lifts again. With every folder at hand that would be exact, but one lost folder would let a stolen key back in.
- Confirming an interrupted command silently once its mark is found. `status` promises to warn until it is run again, so the intent stays beside its confirmed copy.

## Mistakes on the way

The first version passed two scripts for the wrong reason. `restore` no longer asked the edges for their status, which is what tells a held fleet of the revoked certificates, so the second admin was refused and printed no advice at all. Only the logs of the passes showed that. The test below covers it.

The random histories first failed at seed 1, and the model was at fault. It let a late copy of a withdrawal count as a new ban in another history, after a publish had named and lifted it.

## Cost

Some bans are needless: a key that was removed and added again must be added once more, and so must a relay that was narrowed. The lifts in records of 0.2 and 0.3 name nothing, so their bans come back with a line to check. While the fleet is held, it brings back no withdrawn title. Each revoked console has an entry in the ledger as well.

One run each, on four busy cores, with three edges and a list of 300,000 consoles. The old program was a release build and the new one a development build, so the times are not like for like:

| | 0.3 | 0.4 |
|---|---|---|
| An edge's memory after `revoke` | 82 to 91 MB | 160 to 168 MB |
| The record | 5.3 MB | 20.4 MB |
| `unrevoke` | 2.5 s | 5.0 s |

## Tests

`restores::no_history_loses_a_ban_or_is_advised_to_undo_one` plays 400 seeded histories of three folders, with overlapping and interrupted commands, late copies, losses, and restores that are interrupted or repeated. `restores::following_the_advice_brings_back_exactly_what_was_lost` checks that the bans are not merely kept by keeping everything out. On the real programs: `records::the_newest_bans_of_every_admin_stand_and_advice_is_repeated_until_it_is_followed` and `records::the_bans_in_a_record_of_0_3_come_back_whatever_the_order_of_its_files`.
