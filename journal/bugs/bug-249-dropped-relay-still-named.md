# Bug 249: a relay was named just after the map had dropped it

**Found by** one failure of `a_relay_resumes_heals_keeps_to_its_size_and_follows_the_map`.

**How it showed.** `status` no longer listed the relay, yet the edge did not send all of the next download.

**Cause.** `status` reads the catalogue, whereas tickets came from a table that follows a new map only at its next review. A console that asked in between got a ticket for the dropped relay. The new test proves that window. That it caused
this failure is inferred, since the run's logs were not kept.

**Fix.** A ticket is issued only for a relay that the present catalogue lists.

**Cost.** One look-up in the map for each relay that is named.

**Tests.** `a_relay_is_not_named_from_the_moment_that_the_map_drops_it`, which fails without the fix.
