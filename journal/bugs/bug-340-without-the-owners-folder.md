# Bug 340: `--without admin` silently gave up every other admin's bans

**Found by** following a lead of the tester of the fleet.

**How it showed.** After the disks were lost, ana ran `restore --resume --without admin`. The fleet resumed, and warned only of the owner's record. A console that bo had revoked was no longer revoked.

**Cause.** Only the fleet's own folder lists the admins. While that was not shown, the fleet knew of nobody else to wait for.

**Fix.** A resume that gives up the fleet's own folder waits for `others`, until that folder is shown or they are given up too.

**Weighed and dropped.** Keeping the list in the log, or in each admin's folder. Both can lack the newest admin, so the operator would still have to be asked.

**Cost.** One more option, in a restore without the fleet's own folder.

**Test.** `records::to_give_up_the_fleets_own_folder_is_not_to_give_up_those_that_it_lists`.
