# Bug 326: a large snapshot never crossed a slow link

**Found by** the tester of the core, as a lead, and then shown on the real programs.

**How it showed.** With 200,000 consoles revoked, an edge with an empty disk behind 5 Mbit/s had not caught up after 150 s.

**Cause.** A snapshot had 45 s to arrive, and then started again.

**Fix.** It has 45 minutes. The same edge served after 59 s. A call to an edge that stops answering still fails at once.

**Cost.** None was found.

**Test.** `a_snapshot_of_the_most_revocations_has_time_to_cross_a_slow_link` checks only the arithmetic. Both it and the run on the real programs were seen to fail without the fix.
