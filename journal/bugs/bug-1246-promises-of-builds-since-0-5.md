# Bug 1246: the changelog left out three costs of the fixes to builds

**Found by** comparing what the manual says of builds, branches and commands with what that of 0.5 said. These are the places that now promise less, or seem to.

| The manual now says | What 0.5 did | Verdict |
|---|---|---|
| A rollback to a build that is withdrawn or put off waits for the archive. | Every rollback waited. In an outage, its branch still gave the later build in `rollback-to-a-put-off-build-stops-a-branch.py`, with and without the trigger. | Nothing is lost. It is the limit of a new promise ([bug 1000](bug-1000-one-rule-for-a-backlog.md)). |
| `branch back` refuses a build that is put off. | It released the build before its time. | It is a fix ([bug 704](bug-704-a-move-lifts-an-embargo.md)), and `branch set` still goes there. |
| A branch's token gets no build that the branch has left. | A running install went on to get a private beta. | It is a fix ([bug 942](bug-942-branch-token-outlasts-a-rollback.md)). |
| No patch leads back to a preload. | That patch gave the preload away. | It is a fix ([bug 707](bug-707-plain-patch-to-a-preload.md)). |
| A released preload that is put off can't be preloaded again. | Its downloads went on, with keys that were out. | It is a fix ([bug 709](bug-709-put-off-preload.md)). |
| `publish` refuses `.git`, a folder that changes, and a spool with no permissions. | It shipped a game's sources or half a build, and other users could read the spool. | Those are fixes (bugs 711 and 713). |
| Builds that are numbered with over two digits need a branch or `--from`. | One game deleted another. | It is a fix ([bug 672](bug-672-product-code-passed-for-a-version.md)). |
| A named admin may need `--from`. | It made the patches, but could also name another studio's build. | It is an open bug with a test ([bug 1007](bug-1007-four-faults-of-publishing-that-stay.md)). |
| A held build returns held after a restore. | No publish returned at all. | It is a new promise's limit, and an open bug with a test (bug 1007). |
| A fleet that has lost a publish can give its name to other bytes. | It could too, and only the protocol's pages said so. | No fix is possible, as nothing that runs has any trace of the name. |
| A ban's command takes 3 s. | A clone could serve after it had returned. | It is a fix, and the ban acts as soon as before. |

**Fix.** The changelog lacked the first, the fifth and the eighth, and now has them. A named admin's `publish` also said that no earlier build had such a name, where it only could not tell whose that was. It now allows for that.

**Test.** None, as only words changed.
