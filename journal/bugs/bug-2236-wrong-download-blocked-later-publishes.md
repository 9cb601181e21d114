# Bug 2236: one wrong download blocked every later publish

**Found by** a tester. A title was published again from a URL with `--expect-hash`, and the server once sent a page that asked to sign in. Every later run failed with no request at all.

**Cause.** The spool is named by the expected hash, and a whole copy was trusted. It was dropped only if the upload got as far as hashing it, and a known name fails earlier, by the length.

**Fix.** The download hashes its copy as soon as that is whole, and drops it if it is wrong. A whole copy from an earlier command is hashed before it is used, and fetched again if it is wrong, which also mends a spool that 0.7 left.

**Cost.** A download with `--expect-hash` is read once more.

**Test.** `wrong-download-blocks-every-later-publish.py`.
