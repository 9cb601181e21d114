# Bug 2285: what a tester found in the fixes of exports and refusals

**Found by** a tester who read the fixes of bugs 2275 and 2276. No release had the first, the second or the last.

| What happened | The cause | The fix |
|---|---|---|
| Root made an export in a folder of the web server's user, who could then read the signing key | A new `private` folder was given to the owner of the folder above, to spare users of `sudo` | It is its maker's, as before. Only later files follow their folder |
| A plain `refresh` shut out a web server that read `public` by a group to which the owner did not belong | New files were narrowed to their folder's mode, though the group could not be given | The folder's readers are only added to what the umask allows |
| A ban was lost when the scratch folder was on a read-only disk | A folder that existed counted as usable | It must be writable, and a failed write goes on to the next folder |
| A beta's build was withdrawn and the beta rolled back to that of `live`. Its refusal then barred `live`, even after an edge had served that | A branch's refusal does not say which build it was about | A note keeps when an edge last served a build, and outweighs other branches' earlier refusals |

For the last we could have stopped withdrawals from crossing between branches. That would let a withdrawn build out by a second branch, which is worse than a wait.

**The cost.** If the outage comes before an edge has served either branch again, `live` still waits for the fleet.

**The tests** are `export-gives-its-secrets-to-the-web-server.py` and `refresh-shuts-out-the-web-servers-group.py` in `tests/regressions/specs`, and `read-only-store-lets-a-banned-player-in.py` and `withdrawn-beta-bars-live-from-the-mirror.py` in `tests/regressions/launchers`.
