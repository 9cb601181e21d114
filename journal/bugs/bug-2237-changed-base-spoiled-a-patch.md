# Bug 2237: a base folder that changed spoiled a patch for good

**Found by** a tester, who overwrote a `--from` folder after `publish` had hashed it. The command promised a patch of 626 bytes, which worked for nobody.

**Cause.** A patch read its base with no check of the pieces' hashes. A base from the fleet borrows pieces from the new folder, and read those in the same way.

| Option | Verdict |
|---|---|
| Prove every piece that is read | Dropped. A frame's context may be 4,096 blocks, each in another piece of 1 MiB. |
| Refuse the publish if the base's listing has changed | Dropped. A log in an installed folder would fail it, and `--expect-hash` lets files' times change. |
| **Compare the listing after each patch, and if it has changed, make the patch again from proven pieces** | Chosen |

**Fix.** `Packer::write_patch` does that for every patch, forward or back, on a fleet or in an export. The publish fails only if a piece that the patch reads is no longer what was hashed.

**Cost.** Each patch lists a folder once more.

**Tests.** `base-folder-that-changes-spoils-a-patch.py` and `a_patch_is_made_from_the_bytes_that_were_hashed_or_not_at_all`.
