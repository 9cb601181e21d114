# Bug 89: a trickle of multicast kept a console from unicast

A sweep of 3,000 fresh seeds of `faults` found it, in 7100593 and 7102534. The first 600 seeds of `waits` had it once more.

**Cause.** The title had one layer, and the home passed under a tenth of it. The console's first climb ended before the loss showed, so it believed in a fast line. It tested for a cap only if its line had never been better,
or if a cut had shown a policer. With one layer no cut is possible, so it went round Drain, Overflow and Steady for ever.

**Fix.** A console that is starved with no layer left to give up tries unicast, whatever it believes. All three seeds complete.

**Cost.** Such a console also tries unicast when its own line is what has slowed, for 5 s at doubling pauses.

A sender that stalls can still be taken for a cap. That costs unicast, and no promise.

**Test.** `seeds_that_once_broke_a_promise_keep_them_all`.
