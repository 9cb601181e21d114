# Bug 406: A title was evicted between two of its slices

Found by the tester of the fourth fixes to the gateway.

**How it showed.** A store had room for one title, which a client was reading through nginx. A request for another evicted it, the next slice got 503, and nginx cut its client off.

**Cause.** A title counted as unread as soon as its last response had ended.

**Fix.** After a slice that another would follow, the title keeps its room for 5 s. A request that finds no room waits for it until its first byte is due, so a stray range does not have it refused. The case passes.

**On the way.** In the first form any other request ended those 5 s, and the title could still go before an unread one. The next tester found both.

**Cost.** That request's 503 comes after 9 s, and not at once. Longer pauses are [bug 500](bug-500-paused-cache-lost-its-title.md).

**Tests.** `a_title_is_not_evicted_between_two_of_its_slices`, and for the order `a_title_that_is_done_with_is_evicted_before_an_older_one_between_two_slices`. Each fails with its fix taken out.
