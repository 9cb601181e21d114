# Bug 1066: a download that was killed as it started was in its own way

**Found by** the tester of upgrades.

**How it showed.** A kill came after `PATH.partial` was sized and before `PATH.resume` was. Every later `get` called that file no download's, and `discard` left it. It took a disk with no extended attributes, or a download of 0.5.

**Cause.** None of the signs of a download was there yet.

**Fix.** A partial file with nothing but zeros, beside an empty record, is one more sign.

**What was rejected.** Only writing the record first. That would not help the files that 0.5 has left.

**Cost.** On a disk with no holes, such a file is read once.

**Test.** `a_download_that_was_killed_as_it_sized_its_files_is_not_in_its_own_way`, which failed without the fix.
