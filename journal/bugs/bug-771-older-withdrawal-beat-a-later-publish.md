# Bug 771: seeding from an older history deleted a title that the newer had published again

**Found by** the tester of the fleet's fixes.

**How it showed.** A title was published and withdrawn, the fleet was restored, and the title was published again. `seed-archive --from folder` then had every edge delete it.

**Cause.** A lost publish was taken to have seen only the fork, so every entry of the winning history overtook it, however old that was.

**Fix.** A publish has seen the winner's groups that surely began before its own group. That takes two groups that began with [a time of day](bug-774-histories-ordered-by-a-guess.md). `seed-archive` also names each title of another copy that can't return, as when the chosen history has other bytes under its name.

**What did not work.** The stamp that bans get is wrong for a publish. It goes by the loser's last group, and takes a doubt for "earlier", so an old publish would undo a later withdrawal.

**Cost.** If the clocks were in doubt at either start, the withdrawal still wins, now with a warning.

**Test.** `seeding_from_the_older_of_two_histories_keeps_a_title_that_the_newer_published_again` failed without the fix, as did `seeding-destroys-a-title-that-was-published-again.py`. `a_publish_undoes_no_later_withdrawal_though_its_history_has_a_yet_later_group` guards the other side.
