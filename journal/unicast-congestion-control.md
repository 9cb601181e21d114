# Unicast's congestion control

## The problem

Unicast ran Cubic behind a filter, which hid loss under 5% unless a queue stood. On lines that lose 2 to 8% in bursts, consoles
took 1.4 to 3.4 times their line's need. On the kernel the filter failed in every direction: it crawled at 5% loss, filled a
deep queue, starved Reno, and was starved by BBR.

## Three candidates on the kernel

The set-up is the one in [the last section](#the-chosen-controller-in-02), but with an edge patched to ignore the console's `Allow`, so that
only the controller is judged. There is one run a cell, ten at a time on four cores. A cell has the stretch, and then TCP's
share of the line or a small packet's median wait. "None" is unfinished after 90 s.

| Line | Filtered Cubic | quinn's BBR (1779d3f) | The same, paced at its own rate | Ours (fd2ca3e) |
|---|---|---|---|---|
| Alone | 1.06 | 1.08, 58% dropped | 1.40, 53% dropped | 1.09, 3% dropped |
| Policer | 1.17 | 1.07, 59% dropped | 1.17 | 1.09, 10% dropped |
| 250 ms queue | 1.06, 207 ms | 1.08, 219 ms | 3.13 | 1.08, 15 ms |
| 80 ms round trip, 250 ms queue | 1.15, 154 ms | 1.26, 146 ms | 1.16, 159 ms | 1.27, 22 ms |
| 5% random loss | none | 1.14 | 2.00 | 1.13 |
| 5% in runs of 20 | 4.30 | 1.12 | 2.49 | 1.14 |
| Reno | 1.23, 14% | 1.09, 3% | 1.39, 24% | 1.75, 39% |
| Reno, 250 ms | 1.44, 27% | 1.20, 12% | 1.23, 13% | 4.08, 73% |
| BBR | none, 92% | 3.06, 65% | 3.48, 69% | 2.59, 58% |
| BBR, 250 ms | 1.31, 20% | 1.29, 18% | 1.52, 30% | 2.47, 56% |

We had hoped that quinn's BBR would do, as it is one line. Behind a token bucket it sends twice what the line takes and never
learns better. We did not find out why. It also draws from the global generator, which would end the simulation's replay.

Our 4.08 beside Reno on the deep queue did not come again: three runs with `Allow` obeyed gave 1.79 to 2.04. We suspect an
early end to startup, after which round trips of 250 ms make growth slow. The 2.59 beside BBR is the best of 17 runs of
this design and its variants, most of which gave 3.1 to 3.8.

## How ours got there

quinn's controller interface has no pacing rate, no packet identity and no clock. So the connection paces outside quinn, samples
are matched by send time, and the endpoint passes the time through a side channel.

| Step | What we saw |
|---|---|
| BBR's model alone | Good alone and on lossy lines. Reno kept 13% on the short queue |
| A Reno-like second window, cut after any three quiet rounds | Reno kept 34%, but beside BBR the download never finished: the smaller the flow, the more quiet rounds it has |
| That window lifted above 2.5% loss | Reno kept 16 to 33%, as our own probing made enough loss to lift it |
| Lifted above 4% | Reno kept 32 to 39%. Kept |
| Measuring the least round trip only every 10 s | On a virtual clock, a Cubic flow that filled the queue after we had started squeezed us to 1% of the line for 10 s, and to 15% over a minute |
| Measuring it again after three squeezed rounds | A lone flow behind a token bucket did so again and again, and filled 77% of its line |
| After ten, by when a false bandwidth is forgotten | 94% alone, and 24% beside that Cubic flow. Kept |

## What failed beside BBR

On a 20 ms queue, Linux's BBR keeps about two thirds of the line. We guessed in turn that we sampled the rate too seldom, probed
too seldom, had too small a window, and needed to pace above the bandwidth to make up for loss. A sample for each
acknowledgement, probing twice as often and a window of three products each left TCP at 68 to 69%. Pacing 20% higher left it 65%,
and raised the line's drops from 10 to 15%, so we did not keep it. In one run we lost 16% of our packets while the line dropped
10% of all, so our 2 ms batches may be the cause. That is untested.

## Bursts of loss

The first version only widened the window during a silence. With 5% loss in bursts of 20 it filled 22% of a 3 Mbit/s line, and
after an 8 s outage it sent nothing for over a second. The edge had run out of buffered data to send as extra packets. Pings in
their place, spaced by a 32nd of the silence, gave 77 to 86%.

What was left was on the way up: a burst held up the console's next order, the edge ran dry, and the console then had nothing to
acknowledge. Ordering up to 2 s ahead took the worst of 12 simulated consoles at 8% in bursts of 20 from 2.39 to 1.72. On the
fabric, 72 consoles on six kinds of bursty line now have a median stretch of 1.27, and the worst has 1.46.

## The chosen controller in 0.2

One console runs `get --unicast-only` for 96 MiB over Linux's token bucket, in network namespaces. The line has 50 Mbit/s, a
20 ms bucket, a 20 ms queue and a 20 ms round trip, unless the row says otherwise. A rival is a TCP download that starts 5 s
earlier. *Stretch* is the time taken over what the line needs for the bare bytes. Tidecast's cells have two runs and nginx's
one, on a busy AMD EPYC. nginx uses BBR, except beside Reno, where it uses Reno.

| Line | Stretch | nginx | Also |
|---|---|---|---|
| Alone | 1.09, 1.11 | | The line drops 4% of packets |
| A policer, with no queue | 1.07, 1.10 | | It drops 8 to 9% |
| 250 ms queue | 1.08, 1.11 | 1.07 | A small packet waits 8 to 16 ms at the median; beside nginx, 26 |
| The same, with no bucket and an 80 ms round trip | 1.17, 1.19 | 1.21 | It waits 27 to 35 ms; beside nginx, 69 |
| 5% random loss | 1.12, 1.13 | 1.15 | |
| 5% loss in runs of 20 | 1.13, 1.13 | 1.14 | |
| Beside Reno | 1.55, 1.81 | 2.12 | TCP keeps 32 to 40% of the line |
| Beside Reno, 250 ms queue | 1.96, 2.04 | | TCP keeps 46 to 48% |
| Beside BBR | **3.64, 3.84** | 2.03 | TCP keeps 69 to 71% |
| Beside BBR, 250 ms queue | 2.63, 2.88 | 2.17 | TCP keeps 59 to 62% |

Beside BBR on a short queue, unicast gets under a third of the line. ECN is neither sent nor read.
`crates/tidecast-quic/tests/connection/congestion.rs` checks the same kinds of line on a virtual clock.

## Uneven Wi-Fi, and lines that recover

The table's `homes/air-by-unicast` took up to 2.34 times what the air allowed. We guessed that the window left too little room for late acknowledgements. A trace of each round showed
rates that stuck at exactly 23.2 Mbit/s with the window nearly empty. That is ten packets in each of the simulation's 5 ms ticks. quinn's own pacer was still at work behind ours, and it lets
only 2 ms of a window go at a time. A busy edge, whose threads run less often than that, has the same fault.

A cell is the median and the worst stretch, on 12 seeds of `air-by-unicast` and 8 of `lines/no-multicast`. Each row adds to those above it.

| Change | Wi-Fi | Wired | Sent on the wired lines, % of the title | Also |
|---|---|---|---|---|
| Before | 1.22, 2.34 | 1.09, 1.22 | 104.4 | |
| quinn's pacer is off while a paced batch fits the window | 1.12, 1.55 | 1.08, 1.14 | 105.1 | |
| A loss cuts the window no lower than the path and a whole batch of acknowledgements, where it was half a batch | 1.07, 1.24 | 1.08, 1.10 | 105.0 | Beside Reno and Cubic on a 20 ms queue it gets 52%, where it got 35% |
| A probe lasts two short rounds, and goes on while it gains | 1.07, 1.26 | 1.08, 1.16 | **108.0** | A line that recovers from a tenth is 95% full within 1.5 s in 12 cases of 12 |
| A coast that meets a long queue counts as unsteady | 1.07, 1.22 | 1.08, 1.16 | 108.0 | A game's worst lag falls from 117 to 56 ms |
| A steady path stays within 1.25 times, not 1.5 | 1.07, 1.18 | 1.08, 1.16 | 107.9 | About an eighth more acknowledgements on shaped lines |
| What a probe took from a token bucket is forgotten | 1.07, 1.21 | 1.08, 1.11 | 104.9 | |

The longer probe emptied token buckets at twice the line's rate, and the highest of ten rounds then kept that rate, with a third of the packets lost. The last row mends that.

These were tried and not kept:

- **A window that allows for the longest delay of an acknowledgement,** in place of the largest batch seen. It flooded shaped lines next to their edge, which dropped up to 28%.
- **A coast that speeds up while it meets no queue.** It gained 1% on Wi-Fi, and a game's worst lag rose to 208 ms.
- **No return to start-up when the bandwidth keeps growing.** The longer probe refills a line without it, but beside Cubic on a deep queue the share fell from 30% to 20%.

## A collapsed link

Those changes made one seed of `a_few_consoles_are_answered_through_their_own_flood_of_unicast` fail. Its trace showed an older fault. A connection that the edge holds back
never ages its rates, so 200 s after the collapse it still believed in 50 times its share, and lost most of what it sent. These are 100 seeds of that test.

| Controller | Mean of the longest silences | Seeds over 10 s | Worst |
|---|---|---|---|
| With quinn's pacer and the lower floor, as before | 7.8 s | 2 | 10.3 s |
| With the changes above | 7.9 s | 3 | 15.5 s |
| **A round that loses most packets behind a long queue halves the bandwidth** | 8.4 s | 2 | 10.7 s |
| Such a round only ages the rates | 8.5 s | 3 | 12.1 s |
| Halving, and fewer extra packets in a silence | 8.8 s | 7 | 11.7 s |

Halving was kept, though only for rounds in which the sender held back, and those seeds were not played again. Otherwise a slowed line began its long coasts sooner, and a coast hides a recovery for up to 4 s.
It ends the lasting flood, but the test's five seeds pass by luck, as they did before, and the rest is now a known issue. We guessed that less flooding would let refusals through sooner.
It does the opposite, probably because the extra packets are what carries a refusal past a window full of lost data. A refusal that needs no room in the window is the next thing to try.
