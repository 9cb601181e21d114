# Bug 23: `restore` brought back a token key without its limits

The tester of the operator's commands limited a key to a title prefix, in the only way there is: by removing it and adding it again. After a restore, the backup's unlimited key was trusted, and there was nothing to do.

`restore` folded "removed, added" into "trusted", and the record had only the fingerprint. It now has the whole key. A removal is always made again, even if an addition names it, and an addition implies the removals that it names. Of several additions, the one that names most removals has the newest settings, and the advice gives its options and its JWK.

The cost is that such a key is untrusted until the operator adds it. Both tests in `restores` draw keys with and without a prefix, and the second compares the settings. Bug 22 has the design.
