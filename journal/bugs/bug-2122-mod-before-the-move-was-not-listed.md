# Bug 2122: a mod that came just before a long file's move was recorded as the build's

**Found by** the tester of installs.

**How it showed.** A tool that restores the time of writing changed a piece of a long pack, between a quick update's plan and its move. The update had no need to replace that piece. The mod stayed, but nobody was told, and the record stamped the pack as unchanged.

**Cause.** A move changes the change time, so the check after it compared only the length and the time of writing.

**Fix.** Each move already looks at its file just before and after, and carries what was read of it across only if its stamp was still the same. A file with unread pieces is now followed in that way too. If the trail is lost, the round starts again and reads the whole file.

**What is left.** Such a write between that look and the rename itself still stays unlisted until a full check.

**Test.** `a_mod_that_keeps_its_time_is_told_of_though_it_comes_just_before_the_move`, which fails without the fix.
