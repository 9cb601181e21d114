# Bug 1302: an update counted on files behind a link that it was about to remove

**Found by** the tester of clients, with randomly drawn builds.

**How it showed.** One build had `lib64 -> lib`, and the next a real folder `lib64` with the same file. The update took the old files away, and only then found that it lacked that file. It fetched it from the full title, or failed for want of room and left neither build.

**Cause.** The survey rightly found the file absent, since its parent was a link. It then hashed the same path again without that care, and counted the pieces of the link's target as kept.

**Fix.** Pieces are kept only from a file that the survey has found, or that an earlier run has moved. It costs nothing.

**Test.** `a_file_behind_a_link_that_becomes_a_folder_is_not_counted_on`, which was seen to fail without the fix.
