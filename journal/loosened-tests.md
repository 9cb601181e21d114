# Tests that were loosened

## Before 0.2

In each of these commits a test's bound was moved so that a change could land, and the journal did not say so. That hid a worse product
behind a passing suite. The first bounds are the ones to hold, by these tests or by successors as strict.

| Commit | Test | First bound | Loosened to | The change that it came with |
|---|---|---|---|---|
| ad252bc | `a_link_of_three_lines_holds_no_console_back_much` | Worst stretch under 1.35 | 1.5, with channels planned for a wide link | Tiers were opened for the whole of a cut link's estimate |
| 2216c1b | `a_tcp_download_keeps_its_share_of_the_line` | TCP keeps over 0.30 in every home | 0.15 in the worst home, and 0.35 in the median one | None. The test's comment says that a console needs seconds to notice a rival |
| 92417d2 | `it_follows_a_line_that_slows_and_recovers` | On a halved line, drops under 1% of the full rate | 4%. What is received also went from 0.47 to 0.44, and the run from 600 s to 90 s | A full queue was told from loss |

Each loosened figure is something that a home feels: a slower download below a narrow link, a starved neighbour, and loss after a dip.
A bound that no longer holds is a result to record, with the trade that caused it. The tests have all three first bounds again, though the one on TCP still fails at times on a busy machine: see [rate control](rate-control.md#tests-that-were-replaced).

## With coded channels

Every test whose body differs from 02b85f4's, or that is gone, was read by someone who had not changed it. Most follow a renamed call, or went with the carousel,
parity, trains and link estimates. These ask for less than they did:

| Test | Was | Is | Why it stands |
|---|---|---|---|
| The audit's lease, and its lockout with a quorum | 19 s | 25 s | Keys come 6 s earlier, so that consoles ride out the loss of edges. The bound is the design's own sum, 15 s and one epoch, and the promise's 30 s is checked as before. It leaves 5 s for a `revoke` to reach the log, where there were 11 |
| A flood of forgeries, with one for each true packet | Stretch under 2.0 | 2.4 | A line that is half forgeries can't do better than 2.12 on channels. The old bound was met by fleeing to unicast, which is now bounded at 1%. With 20% and 50% the bound is still 2.0 |
| A line of 400 kbit/s | Stretch under 1.19 | 1.19 net of the code's 8 surplus rows, so 1.28 | It is a real loss, of 128 KiB for each generation. That is 7% of this title, and 0.3% of any title over 48 MiB |
| A disk that hangs for a moment holds no channel up | 30 ms, from the first read | 15 ms at first, and then 150 ms | An edge reads far ahead only once a read has waited, so the first longer hang skips some packets. On a fountain that costs consoles the time of the hang and no repair |
| A late transmitter makes up its delay | A stall of 20 ms | 17 ms | Past 20 ms it now skips to the present, which has its own test |
| A console's disk hangs | Awaits a backlog of 32 MiB | 30 MiB | This is what the test waits for, and not a bound. The bound of 80 MB is unchanged |
| A fleet of 0.1 opens | Its edges served at once | They are held, and resumed | An archive is an old backup. That left an upgrade in place untested, so a test of that was added |

The storage tests' allowance for surplus rows had gone from 12 to 24 in c7783ae, with no reason given. It is 12 again.

## With the present controller

`tests/own_line.rs` in the simulation succeeded the old controller's tests. Those of a halved line and of random loss are as strict. That of a steady line is not, because it leaves out the start, where the old controller
measured with trains and this one overshoots. These are its six lines at 6f33b02:

| Seconds | Full, with a bound of 0.95 | Dropped, with a bound of 0.3% |
|---|---|---|
| The first 20, as in 02b85f4 | 0.913 to 0.977 | 1.5 to 4.8% |
| 6 to 60 | 0.989 or more | 0.41 and 0.46% on the two policers, and at most 0.04% elsewhere |
| 10 to 70, as it is now | 0.986 or more | At most 0.04% |

Its bound on the queue is also for the mean of 60 s, where it was for the mean of each second's longest. The old tests of leaves that lose no packet, and of taking the line back from another download, have no successor there.

The test of missing multicast looked for the word "channel" in `get`'s progress, which had come to say "layer", so that check could not fail. It has the present word.
