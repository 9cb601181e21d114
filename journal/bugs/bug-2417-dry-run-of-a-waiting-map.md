# Bug 2417: a dry run said that a map which waited for the archive was in effect

**Found by** a tester of the operator's tools.

**How it showed.** With the archive down, `network set` of a map with a new link exited 3. `--dry-run` of the same file then said "The map is in effect already", though `network show` lacked the link.

**Cause.** The command compares a file with the last committed map, since that is what it would change. A real run goes on to wait for confirmation, but a dry run does not.

**Fix.** A dry run that finds no difference also compares with the map that edges serve by, and lists the changes that wait.

**Test.** `tests/regressions/history/dry-run-says-that-a-waiting-map-is-in-effect.py`.
