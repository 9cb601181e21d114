# Bug 958: `drain` counted copies that no edge can fetch

**Found by** the tester of the operators' tools, in plain use.

**How it showed.** Two of three edges were made voters. `drain` of the third exited 0, and once its disk was replaced every title was lost, while `status` showed two copies.

**Cause.** An edge that becomes a voter keeps its files, and reported them as copies. Edges fetch only from edges that serve.

**Fix.** A voter reports no copy, so every command that counts them is right. The guard also refuses to take out the last edge that serves, which it allowed in a fleet with no titles.

**Tests.** `a_copy_on_an_edge_that_only_votes_is_not_counted` and `the_last_edge_that_serves_is_needed_even_with_no_titles`. The tester's script fails on the old program and passes on the new one.

**Cost.** A voter that still runs 0.5 reports its copies until it is upgraded.
