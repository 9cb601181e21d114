# Bug 914: indexes that found no room were offered for ever

**Found by** the tester of the fixes to long lists.

**How it showed.** An idle fleet's archive kept growing after an upgrade.

**Cause.** An edge offers the history the indexes of 0.5's builds until they are taken, and the history stores each refusal.

**Fix.** A refusal stands until the history has another entry. A new limit, a withdrawal and any other command each make one.

**Cost.** If only a disk is cleared, the indexes wait for the next command.

**Test.** The script `refused-indexes-grow-the-history-for-ever`, which was seen to fail without the fix. It now has 32 builds, as an edit of up to 4 kB is no longer refused.
