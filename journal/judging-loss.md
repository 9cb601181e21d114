# Telling a queue, a lossy line and a cap apart

These rules have since been [replaced by one model](trains.md). This is the record of the first design.

## The problem

Loss over 4% twice running, or over 25% once, was congestion. A line that loses 6% in bursts passes that by chance, and the next
window is then better by chance too, so backing off seemed to help. Wi-Fi that caps multicast at over half the line was never
filled by unicast. And the vote on crowded links judged the same loss again, with its own window.

The fix was to judge it once. Loss beyond a tolerated share adds up across windows, and the round trip and the
rate that once got through say why it is there.

## Figures

From the simulation, with a throwaway driver round `tidecast_sim::run`: 8 like consoles, 48 MiB, lines of 6 to 18 Mbit/s, three
seeds. Each entry is the median and worst stretch. The best possible is 1.06 over the share that is not lost, and a plain line gets 1.10.

| Line | Best possible | Before | 301813b, or a step just before it |
|---|---|---|---|
| 3% lost, bursts of 4 | 1.09 | 1.24, 1.45 | 1.15, 1.18 |
| 6%, bursts of 5 | 1.13 | 1.70, 2.31 | 1.18, 1.32 |
| 12%, bursts of 2 | 1.20 | 1.63, 2.52 | 1.35, 1.60 |
| 5% reordered | 1.06 | 1.16, 1.34 | 1.13, 1.15 |
| Multicast capped at 3 Mbit/s | 1.06 | 1.24, 1.62 | 1.13, 1.18 |
| Capped at 6, with 1% lost | 1.07 | 1.58, 2.45 | 1.19, 1.39 |

The capped rows overstate the gain. The simulation's round trips were all alike, so a console missed the fresh one that ends its
trickle of unicast, and that was mended in between. In the lab, the last row was 1.65, 2.54 before.

## Wrong guesses

- **That a line's own loss can be learnt freely.** A cap that takes 22% was learnt as the line's own, step by step, and the console
  never backed off: 1.56. Learning now stops at 12%, unless backing off has been tried in vain. Tolerating 15% was better on the
  12% line (1.28, 1.35), and worse under that cap.
- **That it must not be learnt under a ceiling.** One back-off by chance then led to five more: 1.99 on the 6% line.
- **That one long round trip and some loss mean other traffic.** Unicast that fills a capped line queues too, and each mistake
  emptied half the line for 8 s. It now takes two, and loss that is past chance.
- **That every back-off within a few seconds is a failed retry.** 3 s of 50% loss on the backbone made two, so the ceiling stayed
  for 16 s: 17 s lost and 32% unicast in the lab. With one free retry it is 11.5 s and 9%, still far from the 1.5 s that was lost.
- **That three measurements of the line outlast reordering.** At 5% they were all too high every few seconds. It takes six now.

## What is not known

A queue manager that keeps delay under 15 ms makes a household look like a lossy line, so the console backs off only past 12%.
The fabric has no such queue, and no household traffic.
