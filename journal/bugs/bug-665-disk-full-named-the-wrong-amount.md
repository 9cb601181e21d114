# Bug 665: a full disk was said to need the whole download

**Found by** the tester of folders.

**How it showed.** `get` asked for 63 MB more when 21 MB were ample.

**Cause.** The figure was the download's own, with the free room not taken off.

**Fix.** The room is checked before the download. The figure is for the whole update, less what is free. In that case it is now 12 MB.

**Cost.** The figure is an estimate until the patch has come, and errs a few MB high.

**Test.** `disk_full_says_about_how_much_is_lacking_and_that_is_enough`.
