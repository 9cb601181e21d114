# Bug 708: a preview gave away its preload's key

**Found by** the tester of a studio's season.

**How it showed.** A folder was published as a release candidate, and then as a preload. A player derived the key from a hash in the preview, and opened the preload.

**Cause.** The key came from the hash of the plain title, on the belief that this is never published. The candidate's full title is those very bytes.

**Fix.** The key is a hash of the plain bytes themselves, keyed by the build's name. A preload that is published again tries the old derivation too, and takes whichever gives its listed full title.

**What else was weighed.** A random key would be simpler to trust, but each interrupted publish would then leave another copy of the build on the edges.

**Cost.** A preload of 0.5 is compressed twice when it is published again. A key that was exposed stays so, and the changelog says which preloads to replace.

**Test.** `a_key_depends_on_its_builds_name_and_only_an_old_one_on_the_plain_hash`. `builds-during-an-upgrade.py` brings back a preload of 0.5.
