# Bug 386: a home that caps multicast to a trickle could go minutes without unicast

A sweep of the simulation's `faults` found it in seed 9302290.

**Cause.** After an outage, the cap's full bucket passed a burst at the whole rate. The console tested for a cap as it would on a fast line, the test failed, and the next was put off for 240 s. That also held up the test for a trickle, which is meant to come after 15 s.

**Fix.** The test for a trickle has a timer of its own.

**Cost.** A line that really is that slow gets 5 s of unicast sooner than it did.

**Test.** That seed, which failed before. It was not run on the real programs.
