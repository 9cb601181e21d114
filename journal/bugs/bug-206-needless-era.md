# Bug 206: a leader that had just dropped its anchor started a needless era

**Found by** a test that failed once under load, `a_leader_whose_clock_missed_a_pause_takes_the_time_from_the_others`.

**How it showed.** With its process stopped again and again for 0.3 to 0.9 s, the test failed 5 times in 300. Where we looked, fleet time had jumped several seconds ahead on every edge. That cuts short the keys that consoles hold.

**Cause.** Before an epoch, the leader asks the others for the time if it has none, and then waits for revocations. If it dropped its anchor during that wait, it concluded that no edge knew the time.

**Fix.** It starts an era only if it has asked, and a quorum have said that they have no time. The test then passed 600 such runs of 600.

**A wrong guess.** We first blamed answers that came too late. Not taking silence for an answer was right, and is kept, but 5 runs of 400 still failed with only that.

**Cost.** None.

**Tests.** The same test, and `a_leader_that_gets_no_answer_about_the_time_starts_no_new_era` for silence.
