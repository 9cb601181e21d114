# A channel's packet rate is constant, and its position is not a function of time

## The problem

The starting design ties each block to a slot of fleet time. Extra parity, repair and catching up after a failover all go
in headroom above the usual rate. But the goal is a line filled to 99%. A console then has two choices: reserve each
channel's headroom, and lose that much stretch all the time, or not reserve it, and overflow its line exactly when loss has
already begun. Overflow is more loss, which asks for more parity.

## Options

| Option | Cost |
|---|---|
| Slots in time, headroom reserved | Mending a 2% burst and a 0.5 s failover wants about 5% of headroom, paid by every console always. The goal leaves 10% in all. |
| Slots in time, headroom not reserved | Positive feedback on a full line. |
| Constant packet rate; parity, repair and failover slow the loop | A position has to be told, not computed. |

Only the third was built. The first two were ruled out by the arithmetic above, and have no measurements.

## What it changed

- Heartbeats carry positions, and an edge gives its consoles a board of them, about 2 bytes a channel every 5 s. A console
  needs one only to catch a gap: a whole segment can be joined anywhere.
- A standby resumes at the last number claimed, and has nothing to catch up.
- Packet numbers can't follow time, but `MC_KEY` needs a From Packet Number ahead of time. So each epoch owns a fixed run
  of laps, and the sender jumps at the switch. Late repair uses the current key, so no old key needs a grace period.
- Senders are not in the log. Candidates follow from the title, and heartbeats settle which one sends. There were five,
  for the four edges that may be down, until the audit killed 7 of 15 and found a channel silent for 22.7 s. There are eight.

## Measured

`failover.toml` on its first run, before any tuning: longest gap 0.47 s, p99 stretch 1.24, unicast 0.15% against a limit
of 2%. `implosion.toml` cut to 1,500 consoles: p99 1.14 with 0.16% unicast, of which the three bursts and their parity
took about 3.7% of the time.

## The price

One lossy minority slows everyone on a channel: release-morning's fibre consoles spend 1.2% of their time on parity that
mostly Wi-Fi consoles need. With slots in time they would have paid the same in line rate.
