# Bug 904: a list never passed a slow uplink

**Found by** the tester of load and limits.

**How it showed.** At 2 Mbit/s, `revoke` of 1 MB to 16 edges failed after 90 s.

**Cause.** The list went to every edge at once. An edge gave a request 10 s to arrive, and each copy then began again.

**Fix.** A request of over 8 kB goes to one ready edge at a time. The next gets it when that one falls silent, or has had it all for 2 s. Both ends give up only on a request that makes no progress. The command now takes 22 s, with its wait for the lockout.

**Cost.** An edge that hangs just after it said that it was ready delays a long list by up to 4 s.

**Test.** The tester's script, `list-never-passes-a-slow-uplink`, which shapes a real link.
