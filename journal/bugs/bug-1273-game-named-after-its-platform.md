# Bug 1273: a game that was named after its platform replaced another

**Found by** the tester of players.

**How it showed.** `acme-5.3-win64-osprey` replaced `acme-5.3-kestrel-win64` without `--replace`, though they shared no byte.

**Cause.** The fix of [bug 1267](bug-1267-words-after-a-version.md) compared the words after a version by their places, and excused a pair if either word was in both names. So `kestrel` and `osprey` never met.

**Fix.** The names differ if each has a word after its version that the other lacks, wherever it stands.

**Cost.** `1.0-hotfix1-win64` and `1.1-win64-patch2` now need half of the bytes.

**Test.** A new pair in `one_layout_makes_no_versions_of_builds_whose_names_do_not_say_so`. The tester saw a script fail without the fix, but this pair was not run without it.
