# The checks as a graph

## The problem

A run of CI took 27 minutes on 32 cores, and the aim was 12, which is 23,000 CPU seconds. [The last change](checks-side-by-side.md) had left four stages, one after another: installing, every build, `cargo test` with one program at a time, and 88 scripts at eight at a time.

## Where the time went

These were measured on three cores of a busy machine, in pieces.

| Work | CPU seconds | Waiting |
|---|---|---|
| Installing | | About 200 s, with nothing beside it |
| The tests' build | 4,200 | The chain of `fleet`, `edge`, `lab` and `tidecast` is 575 s of that CPU |
| Clippy | 380 | |
| The commands' tests | 2,200, from 54 of 378 | 8,900 s in all, at a quarter of a core each |
| The simulation's tests | 1,800, from 26 of 194 | |
| The scripts | 1,130 | 4,060 s in all, at three to a core |
| Releases 0.1 to 0.4, unoptimised | 705 | |
| Release 0.6, at level 1 | 860 | |
| The C library and the repeater | 770 | |

So the tests that keep real time mostly sleep, and need under half of the cores. The rest of the work needs CPU and has no deadline. The critical path is the tests' build, and then the timed tests at 32 at a time.

## The design

- A step starts as soon as those that it needs have passed. Installing overlaps the build.
- Whatever reads no clock runs under `SCHED_IDLE`: lints, other targets, earlier releases, the fleet's seeds, and the simulation's tests through a wrapper of nextest's. A timed test waits only for the two builds that have normal priority.
- nextest has a group of each kind, with a thread for each core. A lab counts as two.
- The packages hold the program that the tests have run, which saves a second optimised build. No crate of ours has other features there. `lone_program` checks that it also compiles without the tests' features of `tokio` and three other dependencies. The C library does differ, so it keeps its own build, made once for the packages, the scripts and the audit.
- Earlier releases have two lanes, each with shared dependencies. Those up to 0.4 are unoptimised but for the erasure code, and later ones have level 1. Scripts that need one start last. The four upgrades from 0.1 to 0.4 now run at once, in 88 s where they took 271.
- CI builds no debug information.

## What the first whole runs showed

The design above did not survive, in two ways. Both runs shared the machine with other compilers, so neither gives a time.

**Idle priority does not shield a timed test on a virtual machine.** With every core busy, the hypervisor stole 5 to 12% of the time. Edges called themselves stuttering for minutes, and 19 labs never started. No priority inside the machine can help with that. So all that computes now runs first, the simulation's tests included, and the timed steps wait for it. Idle priority is kept only so that the tests' build, which is the longest chain, goes first. The work is the same either way, so this costs only the tail of the first half.

**The timed tests do not mostly sleep.** Beside the scripts and the audit they took 3,000 CPU seconds in 460 s, and at times 500 threads were runnable, since each edge starts a shard for every core. Five tests, one script and one drill failed for lateness. The scripts and the audit now follow the timed tests. The packages' tests take about eight minutes of mostly waiting, and stay beside them.

That gives up the aim of 12 minutes for a run that passes. The next things to try are fewer shards in the tests' edges, which should let the scripts run beside the tests again, and splitting the C library's tests, which run one at a time.

Two of those tests had a race of their own. One asked a gateway again within the second for which it keeps a refusal. The other counted a cache's fetches while a late answer to a ticket could pass the cache by.

## What was set aside

| Option | Why not |
|---|---|
| `nice` for the other work | It failed last time. A niced thread keeps its core for its slice, and makes that core look busy to a waking one. An idle one does neither. |
| Cpusets | They shield best, but a fixed split leaves the sleeping tests' cores unused. Take this next if timed tests fail by chance. |
| Stored fixtures for old releases | The scripts kill the old programs part-way and download through an upgrade, which no fixture can do. |
| Unoptimised procedural macros | `[profile.dev.package."*"]` optimises them too. Without its level, five of them took 91 CPU seconds and not 142. But every other dependency falls to level 2, and the timed tests were not run so. |
| Retries | They would have hidden bug 1520. |

## One process for each test

Four things leant on a shared process. The bridge's turns are now locks on files. The fleet's tests draw one more byte of their addresses. The labs' count of cores is restated as nextest's weights. The simulation's cache of objects is simply lost, and its figure above includes that.

## The scripts

Eight harnesses each made namespaces, a fleet and a verdict in their own way, and one returned true where the others returned false. Now the runner isolates every script, and one `Lab` serves the loopback and the bridge. A script's folder says what it must find, where a phrase in its text did.

All 88 ran against 0.6 at three to a core, with no idle time. We expected many to fail, and two did. `revoke-waits-for-a-cut-off-edge` starts 24 commands with 5 s for all, and passed by itself in 3.4 s. The other had found [bug 1520](bugs/bug-1520-console-aborted-after-epochs-fell.md). Each of the ten expected failures saw its own bug. The regressions were not run again on programs that have their bugs.

Three limits changed. A wait no longer runs past its deadline, by up to 0.3 s as some did. Every shell command has 120 s, where some had no limit. Four scripts whose harnesses allowed 175 or 280 s in all have the runner's 900 s, and each of their own waits keeps its limit.

## One XXH3 crate

`twox-hash` stays, since `lz4_flex` needs it anyway. It agreed with `xxhash-rust` on every length up to 5,000, with and without a seed and in pieces.

## A sync of the whole machine

`debootstrap` ends with `sync`, which here never returned after 47 s of work, since a loop device on the machine was stuck. Scripts with broken disks now run beside it. Its system is thrown away, so it now finds a `sync` that does nothing, and runs beside the building of the packages. Putting that first on `PATH` failed, as it sets its own.
