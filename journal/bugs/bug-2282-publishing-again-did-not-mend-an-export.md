# Bug 2282: publishing again did not mend an export

**Found by** a tester of mirrors.

**What happened.** One byte of a held build's bundle rotted. Its release failed, and so did every later `refresh`, even after the folder was published again.

**The cause.** A repeat packed nothing and checked nothing.

**The fix.** A repeat hashes each part. If any is wrong, it packs the build again against the builds that came before it, and takes the parts that have the same hashes. It also removes wrong copies from `public`, which the step then adds again.

**The cost.** A repeat reads the bundle and its public copy. A patch can't be made again once its base has been withdrawn, unless `--from` names that, and a damaged index can't be mended.

**The tests** are `publishing_again_mends_every_file_of_a_bundle_and_of_its_public_copy` and `tests/regressions/mirror/publishing-again-does-not-mend-an-export.py`.
