# Bugs 1309 to 1311: what the fixes of bugs 1273 and 1274 broke

**Found by** the tester of those fixes.

| Bug | How it showed | Cause | State |
|---|---|---|---|
| 1309 | An update that added 25,000 files with names of 160 characters ran out of room in its commit, and left neither build until room was made. | The room for bookkeeping ignored the lengths of names. Asking for only half of it took away the margin that had mostly hidden that. | Mended |
| 1310 | `acme-5.3-osprey-win64` replaced `acme-5.3-win32`. | The new comparison of words took the old one's place, and each finds pairs that the other misses. | Mended |
| 1311 | `kestrel-1.1-hotfix1-win64` is refused over `kestrel-1.0-win64-release`, if over half of the bytes change. | Each name has a word that the other lacks, as those of two games do. | **Open** |

**Fixes.** An update also reserves twice the length of each path, and twice that of each name that it is to give. Two builds' names differ if either comparison says so.

**Cost.** That update ended with 18 MB free, and one with names of 64 characters with 8.5 MB. The reserve is still an estimate. The refusal stays, since it loses nothing and a looser rule deletes games.

**Tests.** The tester saw the scripts of both fail before the fixes. They are `tests/known-issues/installs/update-of-many-long-names-fits.py`, and a new pair in `one_layout_makes_no_versions_of_builds_whose_names_do_not_say_so`. The pair of bug 1311 is in `an_update_is_taken_whatever_follows_its_version`, which is expected to fail. No tester has tried these two fixes.

The same tester saw `seed-archive` exit 1 for [a lost release time that has passed](bug-1306-what-the-check-for-lapsed-bans-left.md), as every other change does.
