# How much unicast to spend on the last blocks

## The problem

A console that has been disturbed ends with a few gaps, and may idle most of a lap for them. The planner's first rule spent 0.1%
of the object, rounded up to a block, and no more.

## Buying a drawn-out end

Parity is sent when one member in 16 gains, which prices 1% of the bytes by unicast at 16% of the time. The same price
now applies to the last steps of a schedule. In the model, 60 consoles each, worst time over the wire ideal:

| | Pause | Kill | All blocks lost for a while | Unicast, mean |
|---|---|---|---|---|
| 256 MiB, 0.1% only | 1.21 | 1.31 | 1.18 | 0.06% |
| 256 MiB, at 16 to 1 | 1.21 | 1.26 | 1.15 | 0.07% |
| 24 MiB, 0.1% only | 1.43 | 1.47 | 1.43 | 0.30% |
| 24 MiB, at 16 to 1 | 1.29 | 1.35 | 1.33 | 0.38% |

Medians hardly moved, and undisturbed consoles not at all.

## What the model could not show

`implosion.toml` had passed with 100 and with 1,500 consoles, and we took that for the whole. With all 5,000 it missed three
bounds. The bursts themselves were mended on the channel. The trouble began 12 s after the last of them, when the fastest consoles
reached their ends: a block is 0.2% of that object, and one or two for everyone is 37 to 75 Mbit/s, where 47 were spare. Orders can't be
taken back, so consoles waited for unicast longer than the channel would have taken. Key handouts, which no budget
counted, then overflowed the link every 10 s.

| `implosion.toml`, seed 4 | p99 | Unicast | Refusals | Peak packets up | Dropped at the link |
|---|---|---|---|---|---|
| f2750f6 | 1.710 | 0.34% | 342 | 25,575 | 46,044 |
| 81863da | 1.199 | 0.14% | 0 | 7,360 | 0 |

Four changes went in together, and were not measured apart:

- The board tells consoles that last blocks are dear when the spare unicast could not give the whole crowd 0.6% of a usual line.
  Reacting to a full budget would be too late, as a crowd reaches its end together.
- Control messages are charged to the unicast budget.
- Consoles rejoin silent groups after 0.65 s and not 0.2 s, so that a 0.5 s cut does not set off 5,000 of them.
- A schedule that keeps slipping is searched again at most every 2 s.

The last two aim at the peak of packets just after the cut. That peak did not appear with 400 consoles, so we think it was the
machine falling behind and QUIC resending, but did not prove it. The first run also wrote a capture, and shared the machine in its last 50 s.

## A cheaper price for those far behind

The p99 is set by a few consoles that idle for a long lap, so unicast spent on them alone buys the most. The rule for rare titles
(1 to 1, for 16 takers or fewer) became one for any console that saves over 8% of its download, while its edge has unicast to spare.
It buys the tails of the last steps, not whole steps, and only once the line has room. In the model, p99 of 100 consoles:

| Exchange, least saving | 64 MiB on a link of 2.2 lines | Unicast, disturbed consoles included | 64 MiB, most tiers closed | Unicast |
|---|---|---|---|---|
| 16 to 1 only | 1.49 | 0.2% | 1.45 | 0% |
| 3, 3% | 1.49 | 1.1% | 1.35 | 0.8% |
| 2, 4% | 1.29 | 2.5% | 1.23 | 1.5% |
| 1.5, 3% | 1.19 | 4.2% | 1.22 | 2.2% |
| 1.5, 6% | 1.21 | 3.0% | 1.23 | 1.5% |
| 1, 16% | 1.28 | 2.4% | 1.29 | 1.0% |

Undisturbed downloads on a full plan bought nothing at any price. In the simulation, 6% and 12% gave a narrow link's worst console
1.30 for 1.5% of unicast and 1.40 for 1.1%, and 8% was chosen between them. Orders still can't be taken back, so when unicast falls
2 s behind, the planner sends channels after the same blocks.

It does nothing for `extra/narrow-links`, whose 300 consoles share 11 Mbit/s of spare unicast. For that, 54 more shapes were tried,
most with fewer slow channels. Some gave 1.19 to 1.30 there, and every one was worse on another narrow network or with 4 groups.

### Only for few takers after all

The model and the simulation have small crowds, and made that price look better than it is. In the lab, 100 consoles fetched 20 MiB
on lines of 3 to 9 Mbit/s. One run each, as p99 and unicast:

| Case | Before either change (24b1e68) | Cheap for any crowd (145248a) | **Cheap for 16 takers or fewer** |
|---|---|---|---|
| One channel, lines of 3 to 6 Mbit/s | 2.19, 0.06% | 1.82, 18% | 2.19, 2.2% |
| A backbone of 35 Mbit/s | 1.48, 0.07% | 1.50, 0.67% | 1.48, 0.08% |
| Every gateway takes 2 s to leave | 1.87, 3.2% | 1.48, 4.7% | 1.74, 2.4% |
| The same, with 4 groups | 1.97, 4.3% | 1.48, 17% | 1.59, 9.0% |

The middle column has the better stretch in three rows, and pays up to 18% of the bytes for it. A real crowd never has that to
spare, since each 1% is 59 Gbit/s at every edge, so a rehearsal would promise what a release can't give. The limit on takers is back.
