# Bug 710: a lost, withdrawn or interrupted build could not be published again

**Found by** the tester of a studio's season, the tester who recorded fleets under faults and the tester who followed up the other reports' leads.

**How it showed.** The same folder was refused with "a name never changes its bytes", once the builds before it had changed. A repeat also exited 0 and left a patch lost. A publish in an outage of the archive exited 3 after its first part, and was never listed.

**Cause.** An index depends on the other builds and the branches of its day. Once the edges' copies were gone, `publish` made a different one.

**Fix.** The history keeps each index and preview, in an appendix after the entry's CBOR and under the same seal. Version 0.5 reads only the first value, so it carries the appendix along and ignores it. The leader adds the indexes of older builds from its store. A repeat takes the kept index, makes again the full title and whichever patches still have their other build, and withdraws lost patches that it can't make. An interrupted preload is finished from its preview. A publish goes on past parts that wait for the archive.

**What else was weighed.** A new kind of entry would have stopped edges of 0.5. An object in the archive could not be written in an outage, and would be lost with the archive. Letting a name take a second index would break the rule on which caches rely.

**Cost.** Up to 16 kB of history for each build, and twice that for a preload, whose keys are now in the sealed archive. The encoder of full titles can no longer change. A build that 0.5 has withdrawn or lost has no kept index. It comes back only if its bases are up, which the titles' numbers then tell.

**Test.** `a_withdrawn_or_lost_build_comes_back_though_its_base_is_gone`, `a_preload_that_was_interrupted_after_its_preview_is_finished_from_that` and `a_build_that_is_published_in_an_outage_is_listed_by_itself`, which fail with 0.5. The second also caught the first version sending another preview when a patch was missing.
