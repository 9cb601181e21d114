# A lab console is a whole process, with a diary

The lab has to run 10,000 consoles on one machine and 2,000 on two cores, each in 2 MiB, and what a console saw must
survive SIGKILL. Figures here are single runs on a 32-core virtual machine that was busy with other work.

## What it records

A console appends each block, refusal, join and key to a file of its own. The lab appends its kills and revocations to
the same file, and reads the whole as one story. That file is also the resume record and the list of keys to try after a
revocation. A slot in shared memory would save a system call for each block, but needs `unsafe`, a fixed size, and sums
kept by a process that may die half way through one. It was not built: in a profile at 1 Gbit/s no write function is
among the top 28, the least of which took 0.4%. The byte compare took 8%.

## Memory

We expected the program's relocations to break the 2 MiB limit, and planned a link at a fixed address. At 600 kbit/s a
console had 996 kB of private pages: 412 kB of relocations, 364 kB of heap and 88 kB of stack. The largest of 10,000
peaked at 1.08 MB. So the program stays position-independent, and edges keep address randomisation.

Forking consoles from a warm parent would share those pages and start faster. It would also report less memory than a
real console takes, so each is started afresh.

## Priority

The first run of 10,000 collapsed. With every console at nice 5 and a load average of 250 from other work, the fabric
fell 64 s behind. It dropped nothing, so the report blamed the product for 75 s of silence. Three things came of it:

- Niceness rises with the number of consoles to a core, so that a crowd weighs like eight processes on each.
- A fabric that falls 5 s behind makes the run void.
- The lab kills all consoles before it reaps any. One at a time took 39 s.

The next run passed, with the fabric at most 0.07 s behind. It is no clean comparison: the consoles' wake-ups and the
fabric's priority changed too, and the other load was 60.

## A full host starved the consoles that were starting

In the [large runs](scale.md), consoles on the busiest hosts waited seconds for their first offer. To reproduce that, one
host's share of `fleet-200k.toml` ran for 80 s with no events: 2,000 consoles and their fabric node under `taskset`, and
six edges on other cores. On two cores of this machine it broke the promise only under other load, so it was given one.

We expected a costly start: linking, certificates or TLS set-up. A start takes about 4.5 ms, with no part that stands out,
and a wake about 0.1 ms. The fault was the sharing. At equal weights, a console gets its 4.5 ms only once each of a
thousand others could have had as much. A running console that is kept waiting just takes a larger batch.

| On one core, side by side | Longest silence, s | Consoles' CPU, s | Private memory, worst |
|---|---|---|---|
| As it was | 10.4, 15.1, 17.1, 18.9, 21.9 | 50.5 to 54.4 | 1.7 MB |
| No address randomisation | 16.9, 18.0, 19.7 | 47.6 to 51.7 | 2.2 MB |
| **That, and 12 steps of niceness put off until the first block** | 4.1, 4.7, 4.8, 4.9, 5.0 | 43.0 to 50.0 | 1.2 MB |

The first row is the commit before 779f9a0. Four of the last row's five runs are of a build an hour later, with other changes
to the console. Runs that stalled took more memory, and one passed 2 MiB.

A wake's cost is spread over every function that it enters, so it is cold caches and branch predictors and not work.
These ran on two cores for 50 s, with arrivals over 20 s:

| Tried | Consoles' CPU, s | Kept |
|---|---|---|
| As it was | 42.3 to 43.6, in four runs | |
| No address randomisation, so that all consoles have their code at one address | 36.6 | Yes, for lab consoles only |
| `SCHED_BATCH` | 42.8 | No |
| The kept changes, with memory read only after a page fault, and a fabric tick of 10 ms | 35.4, 35.9 | Not the tick: the rest of the host took 13 s either way |

## Starting

Consoles started in the first 3 s, when 10,000 were due. Two runs each:

| Threads that spawn | Started |
|---|---|
| **4** | 6,481; 7,120 |
| 8 | 6,829; 4,481 |
| 16 | 6,792; 2,329 |
| 64 | 2,461; 5,383 |

We guessed that threads wait for their children to be scheduled, so that more would help. With 64, the machine was 60%
idle and most threads were waiting in `mmap` or `munmap`: `posix_spawn` maps a stack for each child. A hand-written
`clone` with a kept stack would avoid that, and was not tried. The limit is about 2,200 a second on one machine, where
`fleet-200k.toml` asks 35 of each.
