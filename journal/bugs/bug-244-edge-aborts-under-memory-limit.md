# Bug 244: an edge aborted under a limit on its memory

**Found by** a tester who published 63 MB to an edge under a `ulimit`.

**How it showed.** With 200 MB of data, precoding aborted the edge. With 1 GB of addresses, it aborted as it started.

**Cause.** An edge's memory is bounded. On four cores it peaked at 114 MB for that title and 159 MB for one of 400 MB, since it precodes one generation for every two cores. But the C library reserved 3.6 GB of addresses for its threads' heaps,
as it did for `get` in bug 91, and nothing checked the limit.

**Fix.** Under a limit, an edge, a relay and the gateway get one heap for each GiB of it. An edge does not start with less than 256 MiB and 32 MiB for each core, and says so. It then peaked at 295 MB of addresses.

**Cost.** Under a small limit, threads share a heap, which was not timed. Nothing changes without a limit.

**What is left.** A crowd's memory comes on top, and only `max_connections` bounds that. A control group's limit is not read.

**Tests.** `an_edge_under_a_limit_on_memory_precodes_or_does_not_start`. It fails if each thread gets its own heap.

## Two more ways

The tester of this fix found both.

- An edge with `threads = 12` on one core passed the check, and aborted at its first `publish`. The check now counts cores or threads, whichever are more. The tester's script failed before and passes now, and the test above has that case.
- 48 titles that are published at once abort an edge at its least limit, and the same titles in turn do not.

## Many titles at once

**Cause.** Each upload took 2 MiB of batches, a window of 3 MiB and a thread, with no limit on their number. Each title that had been precoded also kept its code in memory.

**Fix.** An edge takes four uploads at once, and tells each when to send. After 2 s an upload makes way if another waits, so a hotfix does not wait for a large title. One that waits hears that the queue moves, and so does not time out.
Eight threads make room for copies, check them and seal them. The code is kept only once a channel needs it.

Precoding and an edge's threads take about 39 MiB for each core, so the check now asks for 40 and not 32. On 16 cores that is 896 MiB, and 12 titles of 120 MiB peaked at 748.

| Cores | Titles | Peak of addresses before | After |
|---|---|---|---|
| 1 | 200 of 4 MiB | 852 MiB | 233 MiB |
| 4 | 48 of 40 MiB | 503 MiB | 349 MiB |
| 8 | 48 of 40 MiB | 563 MiB | 461 MiB |
| 16 | 48 of 40 MiB | 860 MiB | 566 MiB |

**Cost.** None of those single runs was slower. One title of 400 MiB took 1.89 s, against 1.76 and 1.92 s before. On one line of 10 Mbit/s, 40 titles took 81 s against 142 s, and a hotfix beside six larger ones took 6 s against 5 s.
More than four publishers who each have a slow line of their own now share four lines' worth at one edge, which was not measured.
A tester then saw two bytes wait 29 s behind 60 slow uploads. Titles of up to 1 MiB now have a queue of their own. A larger one still waits half a second for each upload ahead of it, at each turn.

**Tests.** Another test publishes 24 titles on up to four cores. The test above now publishes 64 titles at once, and the edge aborts without the fix. `turns::tests` has the queue, and fails if turns never end or if small titles share the large ones' queue.

## Threads' stacks

The test of an edge with 296 MiB once failed on a very busy machine, and its output was lost. Fifteen runs did not bring that back, so the cause is inferred. During 64 uploads the edge has over 50 threads,
and a slow disk adds more. Each reserved 2 MiB of stack, all of which such a limit counts. With 512 KiB for the runtime's and the disks' threads, the peak fell from 241 to 246 MiB to 178 to 183, in three runs each.

That guess was probably wrong. One of about 30 other runs, on a busy machine, failed with the edge well under its limit. A `publish` gave up after 3 s, as 64 commands shook hands with one busy core.
A command that has shaken hands with an edge now waits as long as it does for an election. We don't know whether that one got so far.

## Busy or dead

A command took 3 s of silence to mean that no edge ran. But a dead edge's host says so, with an ICMP error that quinn does not report. After 2 s of silence a command now sends one byte from a connected socket, and so is told.
It gives up early only if every edge was refused in that way or failed the handshake. Otherwise it waits its 30 s.

| Option | Why not |
|---|---|
| Always wait 30 s | The commonest mistake, a fleet that was not started, would take that long to show |
| Count the edge's Retry packet as a sign of life | quinn does not show it, and an edge that gets no CPU for 3 s sends none |
| Only wait longer | Each handshake was given up after 2 s, so an edge that always needs more was never reached. The second now gets 6 s, and the first question gets the handshake's time on top of its 3 s |

The price is 30 s, where it was about 4, before `no edge answers` if the hosts are off or a firewall drops the packets. `status` still ends after 3 s.
`store_and_admin/busy.rs` puts a queue before an edge, which holds back everything, only what follows the handshake, or each handshake's first packets. All three failed before.
