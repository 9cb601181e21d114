# Count copies before an edge is taken out

## The problem

Three edges hold a title of 1.57 GB. For each edge in turn: kill it, empty its disk, start it, and run `status --wait 40s`.
That is what the manual said to do.

| Build | `status --wait` after edges 0, 1 and 2 | Copies at those moments |
|---|---|---|
| 400fe04, first run | Exit 0 each time, within 1 s | 2, 1, 0 |
| 400fe04, second run | Exit 0, 0 and 1. The fleet had lost its majority too | 2, 1, 0 |
| With this change | Exit 0 each time, after 2 to 3 s | 3, 3, 3 |

"Ready" meant only that a majority was serving, and the two other edges always were.

## What ready means now

An edge is ready when its present disk has a vote and it has every title. The fleet is ready when no edge that answers is
still on its way there, and a majority has a good copy of each title. That is the redundancy that `publish` already insists on.

The hard question was an edge that does not answer. Options:

| Option | Verdict |
|---|---|
| `--wait` fails until every edge is ready | Not built. A fleet of 24 is meant to run with 4 down, and scripts that wait and then publish would stop working. |
| `--wait` passes and warns, and `drain` refuses | Built first, to keep the old answer for 3 edges with one down. It lost a majority, as told below. |
| `--wait` fails if edges are down and the fleet has none to spare | Chosen. Exit 0 now always means that the next edge may stop. Plain `status` still says whether the fleet can serve. |

The test script started edge 0 again at once after a kill, and the edge never came up. `--wait` passed with two copies, the script
killed edge 1 and emptied it, and the fleet lost its majority. No command can refuse a `kill`, so the one before it has to fail.

The edge most likely found its port still held by the process that had been killed. A test that restarts an edge at once failed in the
same way on a busy machine. An edge now locks its `data_dir` before it opens anything else, and waits up to 5 s for that lock.

## Two operators

A check followed by an action is a race: two drains each see two other edges serving.

| Option | Verdict |
|---|---|
| An entry in the log for each edge that is leaving | Not built. Something has to remove the entry when a command dies or an edge returns, and that needs a timer in the log. |
| The target marks itself as leaving, then looks at the others | Not built. It fails when the target can't be reached, which is the usual reason to remove it. |
| A lock on a majority of edges, held by open streams | Chosen. It ends with the command's connections, and stores nothing. |

An edge that restarts forgets its lock. For two commands to overlap, it would have to be the only edge that their majorities share,
and restart within the few seconds that a step takes.

The first plan was to require one other copy of each title. That loses nothing at once, but it lets a patient operator work a
title down to one disk, so the rule is a majority. An edge that is down is the exception: removing it takes away nothing that is
being served, so one other copy is enough.
