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
