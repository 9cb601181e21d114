# Bug 118: with two clocks, one that is ahead refuses good tokens

**Found by** the tester of the core. **It is partly open.**

**How it showed.** Of three edges, one was dead and one had a clock two hours ahead. After `replace-edge` of the dead one, or after the other two restarted, both refused a token with an hour to run.

**Cause.** Two clocks that disagree need a third opinion. That was the dead edge's last reading, which was dropped with the edge, and passed on only by an edge that had three readings.

**Fix.** The last settled time is remembered apart from any edge, and is passed on by whoever has it: see [bug 116](bug-116-stopped-edges-clock-votes.md). That mends the removal, and restarts of one edge at a time.
The test is `a_wrong_clock_stays_outvoted_when_the_third_edge_is_removed`.

**What is left.** If both edges restart together, neither remembers. A clock that is two hours ahead and one that is two hours behind then look the same, so any rule either refuses a good token or takes an expired one.
The fleet refuses. A time on disk would not help, as it says nothing of how long the machine was off. A memory that outlives the process but not the boot would cover a restart of the programs, and has not been tried.
`tests/known-issues/fleet/fast-clock-refuses-good-tokens.py` shows it.
