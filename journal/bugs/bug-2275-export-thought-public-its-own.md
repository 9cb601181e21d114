# Bug 2275: an export thought only of itself in `public`

**Found by** two testers, one of whom tried situations that users of other programs have reported.

| What happened | The cause | The fix |
|---|---|---|
| With `aws s3 sync`, 6 of 12 moves of a branch never arrived | A branch file was dated to the whole second in which its step began, which could be before the last upload | Its time is the latest of the present moment, the step's second, and the second after that of the file which it replaces |
| After one release under `sudo`, the owner's `withdraw` and `refresh` failed, and players still got the build | New folders were root's, and a failed removal stopped the step before it wrote anything | New files, folders and bundles get their folder's owner, and a step goes on past a failed removal |
| A `refresh` with the umask 077 shut every player out | New files took their mode from the umask | Whoever may enter a folder may read its new files |
| `refresh` deleted the `.htaccess` that guarded paid builds | It removed whatever the catalogue did not name | It removes only branch files under their own names, markers, and folders that are named by a hash |

The present moment alone would not do for the first. A slow step can write its files in the second in which the next one does, and rsync would then skip the newer.

**The cost.** Files that 0.7 left with a wrong owner or mode stay so, but for branch files. A copy that is still running while a command changes a file can hide that change from `aws s3 sync` until the next command.

**The tests** are `a_step_removes_only_what_an_export_makes`, `tests/regressions/specs/release-under-sudo-stops-withdrawals-and-refreshes.py`, and `rollback-is-skipped-by-a-copy-of-newer-files.py` and the two `refresh-` scripts in `tests/regressions/field`.
