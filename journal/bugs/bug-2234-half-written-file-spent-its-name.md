# Bug 2234: half of a file was published, and spent its name

**Found by** a tester. Just after `publish FILE` had begun, a copy replaced the file and stalled halfway. The command listed that half, and exited 0.

**Cause.** The path was opened three times: to ask for writers, to search for keys, and to hash and send. Only the last took a stamp, so the checks could be of another file, or of an earlier state of this one.

**Fix.** `OpenFile` is one descriptor with the stamp that it had when it was opened. The check for writers, `--expect-size`, the search and the upload all take that, and nothing is listed unless the stamp still holds. A file that is replaced under its name is therefore published as the whole version that was opened. The wait for a writer that is about to finish comes before the stamp, and writers are asked for again after it.

**A wrong guess.** The first version took the stamp with a plain `fstat`, and the test of FUSE then failed. FUSE answers from a cache for a second, so a write from before the command showed only after the first read, and looked like a change. The stamp now asks the file system itself.

**Tests.** `half-written-file-spends-its-name.py` and `a_file_is_hashed_as_it_was_opened_or_not_at_all`.
