# Bug 2230: `import` let out the key that signs the fleet's tokens

**Found by** a tester of mirrors. A build held a login service's private key. `publish --fleet` refused it, but `publish --export` and then `import` both exited 0, and a player installed the key.

**Cause.** An export knows no fleet, so its search can't ask whether a key signs tokens. `import` made no search, and nothing obliged it to: the search was a call that `publish` happened to make before the upload.

**Fix.** The search now returns `Searched`, which only it can make and which names the build. `Uploader` demands one for the build that it sends. `import` gets it by searching the bundle's full title in place, a frame at a time, with each piece proven by the manifest (`ProvenFiles`).

The first design kept the search's signatures in the bundle. Bundles of 0.7 have none, so they would have needed this path anyway. Signatures would also have missed the fleet's own keys from before 0.5, and would have tied an import to whatever the exporting version could find. To install the build in a temporary folder first would have taken room for all of it.

The same reader closed a gap for folders. With `--expect-hash`, a file may change and change back during a publish, and the search might read it in between. If the folder's stamps have changed by the end of the search, it is now searched again through its pieces' hashes.

**Cost.** Each import unpacks and searches its build once, also when it is repeated.

**What remains.** A mirror that is released before any fleet has imported the build still lets such a key out. An export can't refuse every private key, since games have their own. The manual says to import first.

**Tests.** `a_bundle_is_searched_when_it_is_imported`, and `tests/regressions/mirror/import-lets-the-token-signing-key-out.py`.
