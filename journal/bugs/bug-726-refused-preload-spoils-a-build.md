# Bug 726: a preload that lost a race spoiled the build that won

**Found by** the tester of the record of commands.

**How it showed.** A `publish --preload` was refused, as a plain publish had taken its name. The winner then counted as a preload, and could not be published again.

**Cause.** The leader listed the loser's preview under the winner's index.

**Fix.** It refuses a new preview for a listed index, and a new index that does not name a listed preview.

**Cost.** None.

**Test.** `of_a_preload_and_a_plain_publish_that_race_for_a_name_the_later_is_refused`. It was seen to fail without the fix.
