# Bug 1225: `status` forgot a ban that had lapsed, and exited 0

**Found by** a reader of the fix for [bug 1032](bug-1032-ban-lapses-with-its-voters.md), and then shown on the real programs.

**How it showed.** Two withdrawals waited for the archive, and the fleet's folder had them. The fleet went on without most voters at the word of an older copy of that folder. `status` with the newer folder then exited 0, listed both titles as released, and deleted the only record of the bans.

**Cause.** The folder dropped entries that had lost their slots without looking at them.

**Fix.** Each line of `history-unconfirmed` now says which slot its entries follow, so they can be read after another history has taken their slots. A line stays while the fleet lacks a ban, a postponement or a rollback among them that nothing has undone. `status`, `watch` and each change name those, and the commands exit 1.
Having `status` make the bans again was weighed. It would have made a command that only looks into one that changes the fleet, perhaps from a folder that is months old.

**Cost.** While such a line stays, each comparison reads the history once more. `watch` fetches the entries that the folder lacks whenever the file is there. The edges raise no alert for it, since only a seeding ends that alert.

**Tests.** `status-forgets-a-ban-that-has-lapsed.py` failed on the programs before the fix, and must pass. `a_lost_ban_is_named_until_it_has_returned_or_is_undone` tests the new rule, so it could not be run before.

## What stays open

`a_ban_from_another_folder_outlasts_the_edges_that_had_it` is still expected to fail. Take two runs in which one voter of three is off, the archive fails, and the other two voters are then lost. In one of them, a named admin bans a console meanwhile.
The third edge, the archive and the fleet's folder have the same bytes in both runs, and they are all that `continue-without` can ask. So it must do the same in both.

| What it could do | Why not |
|---|---|
| Refuse | It would refuse in the run with no ban too, and in any other where the edges that are left were cut off first. That is the case that the command is for. |
| Exit 3 | It would always do so, and running it again could never end that. |
| Have the ban wait for every voter | One edge that is down would then block every ban in an outage. |

The ban's own exit code is true, as 3 says that it is not confirmed. `continue-without` now tells the operator to repeat such bans, as the manual did. That is no fix.
