# Bug 77: A console was slow to reach its edge, and slow to return to a relay

Found by the tester of relays and caches.

**How it showed.** Behind four caches of one slow origin, a console reached its edge after 10 to 12 s. It shunned a mended cache for ten minutes, and a relay that had been slow for up to three.

**Cause.** The wait for a relay began again with each acceptance, and a cache accepts on one cached byte. Rests went up to 384 s for slowness and 600 s for a wrong block, and after three failures a nearer relay was not tried at all.

**Fix.** The relay after a failed one has 1 s to send at half the slowest line's rate. If it does not, the edge takes over, and no relay is dialled for 5 s. No rest is longer than 48 s. A return to a relay that has failed, or to a better one, waits for the end of a block, so that slow lines still finish theirs.

**On the way.** The first form took 13.5 s once, on busy cores. The log suggests that the edge was compared with the first relay's rate, part of which came from before the fault, so the line was blamed and all relays pardoned. It is now compared with the last. Of nine runs since then, eight took 2.6 to 2.8 s. One, beside a run with 900 clients on the same cores, moved its orders to the edge at 2.6 s and had its first megabyte only at 5.0 s. Why that edge began slowly was not found, and it may be the true cause of the first failure too.
Sixteen later runs took 2.6 to 3.0 s to that first megabyte, and two of those had no idle core. So the slow start did not repeat, and nothing was changed for it.

**Cost.** A console tries each relay that stays bad about every 32 s, and loses up to 1.5 s each time.

**Tests.** `the_edge_takes_over_within_3_s_from_caches_that_share_a_slow_origin` and `a_relay_that_keeps_failing_in_any_way_is_still_tried_every_minute`.
