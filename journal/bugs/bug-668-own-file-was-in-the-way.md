# Bug 668: on exFAT, a build's own file was said to belong to no build

**Found by** the tester of folders.

**How it showed.** One build respelled a file, and the next made its folder a file. Every update then failed.

**Cause.** The spelling that the disk lists was looked up in the manifest.

**Fix.** `update/spelling.rs` maps each path of each build to its place on the disk, and everything else works with places.

**Cost.** Each survey lists the build's folders.

**Test.** `a_respelled_file_is_still_the_builds_when_its_folder_becomes_a_file`.
