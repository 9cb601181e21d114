# Bug 1442: `publish` took names that Windows can't hold

**Found by** a study of what a launcher on Windows would need.

**How it showed.** `aux.c`, `plain:stream`, `.tidecast.` and `..\..\outside.txt` were all published. A build never changes, so they would stay in its catalogue.

**Cause.** The rules knew of disks that ignore case, but of no other rule of Windows.

**Fix.** `publish` refuses such a name, also in a link's target, unless the fleet has a build of that name already. The rule is not among the manifest's own, since consoles, records and patches' bases share those, and a stored build would no longer open. So an installer for Windows must still refuse such names itself.

**Cost.** A game for Linux alone must rename such files too. An old build that has one can return under its own name, but can't be given to another fleet.

**Tests.** Those in `manifest/windows.rs`, and `tests/regressions/installs/only-a-stored-build-has-names-that-windows-cannot-hold.py`, which fails with 0.6.
