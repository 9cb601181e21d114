# Timed tests on cores of their own

**The problem.** CI failed on code that had passed before, in two of four runs. It started 32 timed tests at once, beside the packages' build. Each edge starts a shard for every core that it may use, so hundreds of threads were runnable, and a hypervisor took time from a machine with no idle core. Three failures were traced. One was a race in its test, which found a file of zeros. One was the product's: [bug 2100](bugs/bug-2100-late-sender-passed-for-slow-wifi.md). The third, `native_multicast_that_works_is_kept`, printed only a return to native multicast. That is what a trial of unicast leaves, so it fits bug 2100, but it was never repeated and that is not proved.

**What the tests need.** We ran the 1,252 timed tests outside the lab with one core each, ten at a time, while compilers took the idle time of the same cores.

| | Tests | Scripts |
|---|---|---|
| Played | 1,252 | 293 |
| Their times, added up | 7,874 s | about 8,200 s |
| CPU | 1,768 s | under 2,200 s |
| Failed for want of cores | 2, both of real homes | 1, which starts 24 commands at once |

So a timed test uses about a fifth of a core, and the load had been the machine's own doing.

**Options.**

| Option | Why not, or why |
|---|---|
| Priorities | They were in use. They don't help against stolen time, or between tests |
| Twelve pairs of cores, as first designed | By the sums above, tests and scripts alone would take 22 minutes |
| One core each, and more for those that need them | **Chosen.** The same sums give 10 minutes on 28 cores |
| A second try for a failed test | It would hide faults such as bug 2100 |

**The design.** `scripts/own-cores` claims cores by file locks, so nextest, `tests/run`, the audit and the packages share one pool and run side by side. Claims queue, so one for seven cores is not starved by those for one. An eighth of the machine is never given out. No test starts while over a tenth of the pool's time is stolen. After 30 s of that, tests start anyway for 60 s, since a run must end. The locks by which tests of real homes kept the bridge's other tests out are gone.

**What it costs.** An edge on one core has one shard. Tests that move many packets or race threads have two cores, labs and real homes have four, and two tests have eight.

**The first whole run** took 21 minutes with warm builds, of which the timed part took 17. No test or script failed for want of cores. It failed on a format, a stale header, a metric that an alert lacked, and [bug 2106](bugs/bug-2106-gateway-was-silent-after-its-head.md), which the audit found.

**Expected failures.** In that run, two known issues passed with their bug still in the program. With a hundred such scripts, most runs would fail so. Those that wait on real timers are therefore listed in `tests/plan.toml`, and may pass or give up, but not crash. The rest must fail, as must the known issues that 0.7 had. One of those, on builds that return together, passed four times of four after the fix of bug 2243. It pauses a command at a moment that this may only have moved, so it is now listed as a race and not as mended. The list is by a script's length, over 20 s, since one run can't tell which are races. A second reader objected that a set-up which has rotted, or a bug that was mended, then goes unseen. That is true, so each is printed as having missed its race, and those lines need reading. Three scripts of `homes` and one of `limits` did so in the first run, and the three passed twice more. We did not trace what had mended them.
