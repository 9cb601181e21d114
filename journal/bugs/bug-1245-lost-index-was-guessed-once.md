# Bug 1245: a build that 0.5 had withdrawn could not come back, though its bases were up

**Found by** the tester of the operators' tools.

**How it showed.** `publish` said that the name had been another build. It took a base that was held at the first publish, or a patch back that had the same bytes as an older one.

**Cause.** Only the index's hash is left of such a build. `publish` made one guess at the index, from what its bases are today.

**Fix.** It makes both patches for each base, and tries each base as current, released, held or unused until the hash fits. That also finds an index with a plain patch back to a preload, which 0.5 made. Such a patch is not sent again.

**What failed.** The tester of the fixes for players found two more triggers. Version 0.5 ordered bases by their serials, which differs from the order of publishing after `--no-patches`, so both orders are tried. And a base that a branch names is now always a candidate.

**Cost.** Such a publish makes a patch back to each base, and tries up to 131,072 indexes.

**Still open.** An old base that only a branch had named then, and whose patch back had the bytes of an older one, must be named with `--from` among the others (`tests/known-issues/studios/build-of-0.5-needs-its-old-base-named.py`). Nothing says which it was, and trying every earlier build would download them all. The search can't stand in for a base that is gone ([bug 1007](bug-1007-four-faults-of-publishing-that-stay.md)).

**Test.** `an_index_is_found_whatever_its_bases_were_at_the_time`, which uses the new calls and was not run on the old code. Both forms of the tester's script failed for the tester, and pass now. CI runs `tests/known-issues/history/build-of-0.5-returns-while-its-bases-are-up.py`.
