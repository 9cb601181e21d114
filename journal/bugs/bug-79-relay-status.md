# Bug 79: `status` was wrong about relays

Found by the tester of relays and caches.

**How it showed, and why.** A disk was called failing for good, because only a download cleared a failure and a whole copy needs none. A cache listed all its origin's titles, whatever its prefix. A relay that died with its edge stayed up for 12 s, since only that edge could say otherwise.

**Fix.** A failure counts only while its copy lacks something. A cache's list is filtered. A relay is down once its edge has been silent for 3.5 s. Telling other edges more often would have done too, at three times the traffic, which a test rightly forbids. An edge that restarts within those 3.5 s still leaves a dead relay up for 12 s, as its heartbeats vouch for a relay that it has forgotten. A tester of the gateway measured 11.5 to 11.8 s in four runs. No fix was tried, and `tests/known-issues/clients/dead-relay-stays-up-after-edge-restart.py` shows it.

**Faults seen once, and leads.** A relay with two wildcard addresses now starts. It fills from the edges that it has learned, turns to those first when its edge fails, and deletes copies that it once could not open or delete. The cache's config keeps 100 MB of its disk free. A relay with no room for rows fills by unicast, through the console library. An origin tests only a cache's first address. A console on channels whose UDP to the edges was blocked had a tunnel after 9.4 and 9.6 s, and not 23 s, and completed with no want of a key.

**Cost.** None measured.

**Tests.** `a_relay_that_dies_with_its_edge_is_down_at_the_others_within_5_s`, `a_cache_lists_no_title_outside_its_prefix`, `a_disk_that_works_again_is_not_called_failing_and_keeps_no_stray_copy` and `a_relay_listens_on_every_address_of_both_families`.

## A cache with a full disk

**How it showed.** Another program filled a cache's disk, and it showed as serving for the 40 s that it was watched. A relay with a full disk already says so.

**Cause.** The origin's test was refused for want of a ticket before nginx touched its disk.

**Fix.** The origin also asks for a test chunk, with a pass that only it knows. `X-Accel-Expires` has nginx store that as already expired, so each test writes to the disk, and no config has to change.
The chunk has 16 KiB while the cache is up. After a failure, and every five minutes, it is larger than a real one. Both sizes have one name, or nginx would make room for the next test by evicting the large one.
At first the pass went as a bearer token, and whatever reads tickets from a cache's log took it for one. It now has a field of its own.
The chunk was also kept for a second at first. The tester of these fixes set a cache's clock back, and the small chunk then answered every large test, so a sound cache stayed down. That case passes now, and has no test in the project.

**Cost.** A second handshake every 5 s, and about 56 kbit/s, for each cache. A cache that can store nothing is no longer used even for the chunks that it has.

**Test.** `a_cache_is_down_for_as_long_as_its_disk_is_full`. It fails on the old code.
