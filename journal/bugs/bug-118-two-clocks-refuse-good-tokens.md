# Bug 118: with two clocks, one that is ahead refuses good tokens

**Found by** the tester of the core.

**How it showed.** Of three edges, one was dead and one had a clock two hours ahead. After `replace-edge` of the dead one, or after the other two restarted, both refused a token with an hour to run.

**Cause.** Two clocks that disagree need a third opinion. That was the dead edge's last reading, which was dropped with the edge, and passed on only by an edge that had three readings.

**Fix.** The last settled time is remembered apart from any edge, and is passed on by whoever has it: see [bug 116](bug-116-stopped-edges-clock-votes.md). That mends the removal, and restarts of one edge at a time.
The test is `a_wrong_clock_stays_outvoted_when_the_third_edge_is_removed`.

**If both edges restart.** Neither process then remembered, and the fleet called the token expired, which ends a download. There are two fixes.

- The boot witness now also holds the settled time, as an offset from the boot clock. It outlives the process and not the boot, just as that clock does. A time on disk would not help, as it says nothing of how long the machine was off.
  The memory only decides between the clocks, and never lies outside them, since a paused machine's boot clock falls behind.
- If both machines restart, a clock that is two hours ahead and one that is two hours behind look the same. Any rule that answers then either refuses a good token or takes an expired one. So the edge says that it can't tell,
  with the new refusal `ClocksDisagree`. The console keeps its progress and asks again, until the third edge is back or the clock is set. Older consoles do the same with any refusal that they don't know.

**Cost.** In that last case, a console whose token really has expired is not told so, and its application is not prompted to renew it, until the time is settled.

**Tests.** `with_an_edge_down_a_wrong_wall_clock_is_outvoted_until_its_machine_restarts` has a new step, in which both edges restart, and its steps that need a lost memory now restart the machine. `a_memory_that_missed_a_pause_puts_the_time_behind_no_clock` is new.
The sender's `a_token_that_has_expired_by_one_clock_of_two_gets_nothing_but_is_not_refused_for_good` replaces a test that asserted the final refusal.
