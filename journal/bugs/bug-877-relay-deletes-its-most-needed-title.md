# Bug 877: a full relay deleted the title that it needed most

**Found by** the testers of relays and of connectors.

**How it showed.** After a cut of 12 s, a relay deleted the title that all its consoles were taking, for one that was not released. After a restart, it deleted the one that it had just served, for a newer one that nobody had asked for.

**Cause.** One lease with no demand reordered its titles, and edges count nobody until consoles have reported again. At a start, every title newer than those on its disk counted as just published.

**Fix.** A title's crowd is now its highest in the last 20 leases. Those come only while the fleet is in reach, so an outage of any length does not use them up. The relay also writes down the titles that it has left out, and does not take those for new after a restart.

**What failed.** At first the remembered crowd also counted as a present need. A title that was published within those 20 s was then never fetched, which `a_relay_resumes_heals_keeps_to_its_size_and_follows_the_map` caught.

**Cost.** A title whose consoles have really gone keeps its room 20 s longer. The `data_dir` has one more small file, `left-out`.

**Tests.** `a_title_keeps_its_room_while_its_consoles_go_uncounted_for_a_moment` and `a_title_that_was_left_out_is_no_news_after_a_restart`.
