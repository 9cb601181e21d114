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
