# A patch that was all staged needed its room again

**Symptom.** An update arrived while the game ran, and ended with "in use". The disk then had less room than the patch is long. The same command failed with "the disk is full", though it had nothing left to fetch, and though the update fitted if the player deleted `.tidecast` first. A tester found it within half an hour of [the new path](../unpacking-as-it-arrives.md).

**Cause.** A patch is unpacked only if its pieces fit with room to spare for rows. That spare room was asked for even when nothing was left to download. The update then turned to storing the whole patch, beside the pieces that it had already made from it.

**Fix.** An update that has staged anything goes on if the rest of its pieces fit, since rows can make way. If they don't, the staged files are deleted when that makes room for the stored patch. Otherwise the error names the lesser of the two needs, and the rows stay.

**Tests.** The last four in `crates/tidecast-builds/tests/updates/unpacking.rs`. Each failed before the fix.
