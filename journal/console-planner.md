# A console that schedules its whole download

## The problem

Given the plan in [channel-plan.md](channel-plan.md), a console has to fill its line to within a percent or two and end all
its channels together, on 4 to 25 groups. Figures are from `examples/plan_model`: time over the wire-rate ideal, median /
worst of 40 to 150 consoles, on 256 MiB at 9 to 60 Mbit/s unless stated. The floor is 1.02.

## What was tried

| Planner | Plan | Plain | 4 groups |
|---|---|---|---|
| Greedy: a knapsack over all channels at each decision (a2c3c2d) | golden ratio | 1.087 / 1.15 | 1.085 / 1.16 |
| A whole schedule, searched, weights guessed | golden ratio | 1.051 / 1.11 | 1.062 / 1.10 |
| The same, weights fitted, next to no search | harmonic | 1.037 / 2.31 | 1.080 / 3.39 |
| 30 trials a switch | harmonic | 1.028 / 1.04 | 1.039 / 1.06 |
| 300 trials a switch, five times the CPU | harmonic | 1.026 / 1.04 | 1.033 / 1.06 |

The greedy planner's trace showed why it lost. Near the end every segment looked urgent, so it kept cutting one channel short
for another, and each cut left a gap to wait for. It was not tuned further, nor run on harmonic plans. The search is there
for the tail, not the median: one greedy pass now and then starts a slow channel that outlasts everything else.

The builder's weights were fitted with an evolution strategy on three networks. A second, longer fit drifted toward
filling the line now at any price, and made 48 GB worse (plain p99 1.06 to 1.08), so it was dropped.

**Where to spend the search.** Four times the trials after a change of budget took p99 from 1.046 to 1.040, and from 1.077
to 1.055 on lines of 3 to 60. Four times the trials before each switch gave 1.044 and 1.069. The first channels run longest.
That effort is spread over several decisions, so that no one call holds up the socket.

**Gaps.** After a pause each joined segment has a gap that goes by at one moment. Holding a lane open for it wastes the lane.
A schedule may instead interrupt a segment that comes round at least twice as soon, which moves the gap there. On 48 GB:

| | Pause | Kill | Line halves |
|---|---|---|---|
| Waiting only | 1.091 / 1.20 | 1.096 / 1.21 | 1.090 / 1.49 |
| With interruptions | 1.070 / 1.15 | 1.078 / 1.15 | 1.076 / 1.15 |

At that time the model could be up to 10 s late in calling the planner after a pause, in both rows. A charge for ending
large segments late, meant to make a later pause cheap, did not help and made the plain p99 worse (1.08 to 1.11-1.18 on 48 GB).

**Unicast on last blocks.** An undisturbed download uses none: 0.1% of the object can save only 0.1% of the time, unless it
spares a wait. So the allowance is kept for small gaps that would hold up the finish. A larger allowance was not measured.

## Mistakes

- A block is proven before its parity has gone by. On a slow channel that looked like a gap, and the console left and
  rejoined. Fixing it took 16 MiB at 0.5-0.8 Mbit/s from 57 joins to 39.
- A few blocks held from the first 0.3 s made staying on a channel look worse than joining it afresh. On 48 GB one console
  swapped channels every 20 ms and did not finish (4cd4707). Staying and joining now agree, dropping a channel has a price,
  a slipping schedule can't restart a search in progress, and a test covers a large object.

## Against real processes

30 consoles, 128 MiB, lines of 20 to 60 Mbit/s, 0.1% loss, on a heavily loaded machine. Headers and parity were 1.058, so
the model's median of 1.03 predicts 1.09. Before the second mistake was fixed the lab measured 1.094 / 1.162, and
the slowest four had 2 to 4% of duplicates. Afterwards, with other changes to the console too, it measured
1.086 / 1.115, and 0.04% by unicast. Each is a single run.

## How long to search

Ten times the search took the 90th percentile of Wi-Fi consoles from 1.220 to 1.192 in the simulation, where CPU is free. In the lab one search then
took 50 ms. A host that fell behind made its consoles slip, each slip began a search, and the median stretch was 5.3. So no search takes more than
about 5 ms, and a console at first earned one every 5 s. Searching at once on a large slip, in place of every 2 s, was worse: the slip was
usually still growing.

That was not enough. `release-morning` ran three times in turn with 400fe04, on a machine of 32 cores that the hypervisor starved for part of the first two rounds.

| Round | CPU withheld, in core-seconds: 400fe04, 9c58f17 | 400fe04: p99 stretch, longest silence | 9c58f17 |
|---|---|---|---|
| 1 | 885, 2,874 | 2.44, 10.4 s | 7.79, 147 s, and 11 unfinished |
| 2 | 146, 909 | 1.10 | 9.04, 134 s, and 14 unfinished |
| 3 | 4, 41 | 1.098 | 1.116 |

We first put it down to the host. But those consoles used 12 s of CPU a gigabyte where 2.9 is usual, and a busy loop on every core reproduced it. Long after the loop had ended,
half of the machine was in the planner. A stall leaves many spans, a trial's cost grows with their square, and the credit counted trials. It was also earned by time, which a stalled console has.
Trials now fall with that square, and credit is earned by blocks. With 15 s of such starvation on 24 cores the planner left the profile and all 2,000 completed, but p99 was 2.73 and the longest
silence 15 s.

The fleet had also taken the consoles' own drops for the links', and cut links to under 1% of their rate. A console that has read its socket very late now reports no loss. In the one run with that
change no link was cut in three minutes, against 20 cuts before. Other load spoiled that run, and it was stopped, so the gain in stretch is not measured.

The price of unicast for the last blocks was 16% of the time for 1% of the object. At 5%, Wi-Fi went from 1.220 to 1.201 at the 90th
percentile, for 0.18% more by unicast. It is now 10%.
