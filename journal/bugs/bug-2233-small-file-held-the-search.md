# Bug 2233: a small file could hold the search for keys for hours

**Found by** the fix of [bug 1461](bug-1461-search-for-keys-was-slow.md), which made the time linear in what a file unpacks to, and left that unbounded.

**Fix.** Every decoded byte, and every start of a decoder, is taken from [an allowance](../search-for-keys-in-layers.md#the-bound). A publish that uses it up is refused, and names the file.

**Cost.** A file such as a Zstandard frame of several GB of zeros can no longer be published as it is. Its contents can, in a folder, which `publish` compresses itself.

**Tests.** `a_file_that_unpacks_to_too_much_is_refused` and `files_share_the_reserve_and_lend_each_other_nothing`.
