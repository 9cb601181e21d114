# Bug 657: each build on a route of patches was installed in turn

**Found by** the tester of folders, and the tester of studios.

**How it showed.** An update through two patches deleted a mod that only the build between had shipped. It left a file of zeros with no journal while the second patch came. It said that a file was in use after it had changed others of the running game. And a provider could leave its own program in a folder whose launcher had pinned the studio's build.

**Cause.** One update was committed as several.

**Fix.** A route is one transaction, and a build on the way exists only as staged pieces. See [the entry on the design](../one-transaction-for-a-folder.md). The first version forgot the pieces that an earlier patch makes and the last leaves alone, and fetched them from the full title. The old test of crashes caught that, as it counts the bytes fetched.

**Cost.** All patches need room at once, and all their manifests are in memory. Those carried pieces are copied once more.

**Test.** `a_build_on_the_way_gets_no_names` and `a_refusal_at_the_last_patch_leaves_the_first_build`.
