# Running the checks side by side

`.ci/run` was one serial script, and took 28 minutes on 32 cores. The tests' build is 42 CPU minutes, or under 2 minutes of that. Most cores were idle while tests waited on timers.

Each check is now a function, and all start at once. Cargo locks its folder, so each kind of build has its own, 9 GB in all. The builds for Windows and the fuzzer are never run,
so they are no longer optimised: both together take 264 s on 2 cores.

| Try | Result |
|---|---|
| Tests start as soon as they are built, and the other builds go on beside them, niced | 931 s, on a machine that was busy with other work. `every_certificate_is_replaced_under_a_download_and_an_edge_that_was_down_follows` failed in both of two runs, and passed 24 times by itself. |
| No test starts until every build has ended | Kept. |

The second failure's log gave the cause. An edge was short of CPU for 22% of its sending, so it stood down for 15 s, as it should. The test waits for every edge to be `serving`, and its download ended meanwhile.
The guess that `nice` would protect the tests was not borne out, though the other work on the machine may be as much to blame. The test is unchanged.

`cargo test` still runs its programs one after another, and that is now most of the time: the commands take 260 s, the lab 68 s and the simulation about 170 s.
`cargo nextest` was not tried. The lab's tests share out cores through a static, which a process for each test would defeat.

We took the commands' 260 s for waiting on timers. In part it was a lock: `up` let go of its ports before its edges bound them, so the tests started their 166 fleets one at a time, at a second each. `up` now keeps its claim, and they took 202 s on a busy machine.
The simulation's 23 programs, which by then took about 370 s one after another, became one.

Running the steps on merged work found four faults in packaging that no part's own tests could: two lists of symbols, a unit that named a manual page, and a report from Valgrind.
The last was the compiler testing an absent address's family before the `Option` around it. That is harmless, but applications run Valgrind too, so the function is kept out of line and nothing is suppressed.
