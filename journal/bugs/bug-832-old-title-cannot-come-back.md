# Bug 832: a withdrawn title of 0.2 could not come back

**Found by** the tester of upgrades.

**How it showed.** Publishing it again was refused, as a neighbour had taken its groups, though the two had been served side by side.

**Cause.** The check counted sixteen groups for each channel, and 0.2 placed small titles closer.

**Fix.** It counts up to a title's last layer. New titles still get whole runs.

**Cost.** None.

**Test.** `titles_share_only_the_groups_that_their_layers_use`.
