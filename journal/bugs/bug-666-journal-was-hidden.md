# Bug 666: a player could not see the journal of an updater that ran as another user

**Found by** the tester of folders.

**How it showed.** `test -e` said that there was no journal, so a launcher started a ruined game.

**Cause.** `.tidecast` had mode 700.

**Fix.** Anyone may enter it. The folders in it stay private.

**Cost.** Other users can read the journal, which lists the build's files.

**Test.** `whoever_can_enter_the_folder_can_see_its_journal`.
