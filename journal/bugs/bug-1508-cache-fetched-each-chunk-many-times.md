# Bug 1508: the nginx cache fetched a chunk once for each console that missed it

**Found by** a test made from other programs' field reports. Twelve consoles at a release drew about two copies of the title through a cold cache, over the link that it should spare.

**Cause.** The config lacked `proxy_cache_lock`.

**The trap in the fix.** A request waits for that lock after its ticket has been checked, for 5 s by default. The promise on lockout gives a cache 1 s from the check to its answer, and a console leaves a cache that is silent for 1.1 s. So the wait is 0.5 s, and a word on a ticket is now old after 0.5 s in place of 1 s. A request that has waited in vain goes to the relay, which checks its ticket again. An nginx that is paused during that wait answers late, as it already did for a chunk that was on its way.

**Connections.** Debian's nginx allows a worker 768, of which the config may keep 512 idle. A file in the `http` block can't raise that, so it is now a step in the manual. That was read, and not run.

**Test.** `a_cache_fetches_a_chunk_once_for_all_who_miss_it_together`.
