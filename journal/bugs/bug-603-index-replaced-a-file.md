# Bug 603: a build's index replaced a file

**Found by** the testers of the console and of folders.

**How it showed.** `get BUILD --in-place -o game.pak` cut the pack down to 1,021 bytes and said "verified". The libraries did the same without `--in-place`.

**Cause.** Only one path through `get` asked whether a title was a build.

**Fix.** Both sinks refuse a title that has an index's length and magic, just before they would change a file that has bytes.

**What was rejected.** Refusing every index. The gateway stores them as files, and a new or empty file loses nothing.

**Cost.** A program that keeps an index in a file must delete the old one first.

**Test.** `an_index_replaces_no_file_but_may_be_a_new_one`.
