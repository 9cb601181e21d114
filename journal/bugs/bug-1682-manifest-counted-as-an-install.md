# An install counted as finished once it had its manifest

**Symptom.** `status` showed a build's full title as completed by a console that had 1% of it. `a_build_is_not_shown_as_finished_when_only_its_index_is` failed in five runs of six.

**Cause.** An install now fetches a title's manifest and table before it unpacks the rest. That fetch tells the edge that it holds every other block, so it ended as a completed download. The fetches of a repair's frames had always been counted so too.

**Fix.** A fetch of only some of a title reports itself as a repair, which edges don't count.

**Test.** The same one, which now also waits until the manifest has come.
