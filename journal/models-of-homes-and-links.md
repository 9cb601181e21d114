# Models of real homes and crowded links

## The problem

Real runs of 0.4 found faults that neither the lab nor the simulation could show. Wi-Fi's multicast was a separate limit, so it cost unicast nothing. Every queue was one plain queue. A link's neighbours
were only a smaller rate, so nothing showed what a probe does to them. Nothing measured a game or a video.

## Fair queuing: a forecast failed

The fabric gave each packet its fate as it was offered, which is why it is fast. Under fair queuing that fate depends on later packets. The first model (7adde8f0) kept the rule: it drained the queues as a fluid, and forecast
each wait from the share that a busy queue had lately had. Against a true scheduler its waits were up to 23% too long, and I took that for good enough.

It was not. A real fq_codel makes room at the *head* of its longest queue, so a console sees the loss at once and the wait stays shorter. A model that has promised a packet's arrival can only drop later ones.
So homes with fair queues or Wi-Fi now hold their packets, and TCP hears of each fate later. Plain homes keep the quick path, and gave the same figures as before on the three cases that were compared.

| Queue, on 50 Mbit/s | Real | Forecast | Holding packets |
|---|---|---|---|
| One queue of 600 ms | 1.13 | 1.09 | 1.09 |
| fq_codel, 200 ms | 1.23 | 2.24 | 1.28 |
| fq_codel, 600 ms | 1.48 to 1.59 | 2.73 | 1.37 |
| The same, with leaves of 2 s | 1.58, 1.72 | 2.74 | **1.27** |
| Fair, with no CoDel, 200 and 400 ms | 1.85, 2.34 | 2.45, 2.04 | 1.86, 2.12 |

A link's lower-effort class is still a forecast, since a packet crosses the whole tree in one call. It drops at its tail, as a real one does, so only its waits are approximate. It has not been compared with anything real.

## The other homes

"Real" is the `get` of 0.4 on kernel multicast, behind a separate program that modelled the line or access point between two TAP devices. No real Wi-Fi was measured, so beacons, fading and conversion are
not checked at all. The model's figures are medians of `table --times 3 --case bare+line=50+scale=1+fastest=200+...`.

| Home | Real | Model |
|---|---|---|
| Wi-Fi with one queue, multicast at 6 Mbit/s | About 7; a game waits 550 to 590 ms and loses 4 to 7% | 7.10; 575 ms and 4.7% |
| Fair air time at 6, 1 and 24 Mbit/s | 2.52, 3.11, 2.32 | 2.21, **2.39**, 2.30 |
| The same by unicast | 1.08 | 1.07 |
| Every second group 160 and 80 ms late: titles carried | 1.68, 1.18 | 1.63, 1.16 |
| A game behind 500 ms of queue: worst lag, late seconds | 330 ms, 19 to 21% | 320 ms, 20% |
| With leaves of 2 s | 501 ms, 38% | 500 ms, 41% |
| By unicast | 36 ms, none | 34 ms, none |
| Beside a video of 15 Mbit/s, over what is left | 1.41 | 1.39 |
| Beside an even stream of that rate | 1.30 | **1.06** |

- The real stream was sent in bursts every 4 ms, and the model's is even. That may explain the last row, but it was not tried.
- The game first had 4% of late seconds in the model. I suspected its timing, but the cause was the title's layers: the real fleet's fastest line was 200 Mbit/s and the model's 1,000. A result on one line and one plan says little, so
  the table's rows draw their lines.
- The video first used a new connection for each segment, and lost 8% of its packets in the table's row, which I put down to its own slow starts. It now keeps one connection.

## Neighbours

Neighbours are the TCP of the rival downloads, which [was compared with Linux](real-lines.md#the-rivals-compared-with-linux). Each has a line and a round trip of its own. To judge what they keep, the same link is played
again with the same neighbours, and with each console's download as a Cubic flow. Both cover the time in which Tidecast used the link. Downloads by TCP would go on for longer, so that is strict on Tidecast.

## The lab's scenarios in the simulation

The simulation reads the lab's own files, so no scenario is written twice. Access links don't affect each other, so a run can take a sample of them, and a few seeds cover all in parallel.
Pairs are median and p99 stretch. The best possible was also worked out by an earlier, separate fluid model.

| Scenario | Lab | Simulation | Best: earlier, this |
|---|---|---|---|
| `crowded-nodes` | 1.94, 4.6 to 5.0, with 13.8% dropped | 2.04, 4.78, with 10.0% | 1.14, 2.3 and 1.13, 2.14 |
| `many-builds` | 1.12, 2.58 | 1.10, **3.32** | 1.08, 1.35 and 1.07, 1.32 |
| `small-morning` | 1.10, 1.20 | 1.09, 1.22 | |
| `shared-homes-access` | 2.14, 2.35 | 2.10, 2.25 | |
| `console-disks`, one seed | 1.88, 9.21 | 1.89, 7.80 | |
| `neighbours`, one seed | 1.44, 1.94 | 1.55, 2.12 | |
| `collapsing-links` | 40 of 120 unfinished at 180 s in one run. In another 4, with a median of 2.51 | **None** in eight seeds; 2.10, 2.87 | |

The simulation is kinder than the lab after a collapse, and I did not find why. That second lab run had 120 consoles on three cores. A fix for the collapse must be shown in the lab too.

The scale matters little to a crowd. Sixty consoles with 24 GB on a swinging link gave 1.15, 2.31 at a scale of 160, and 1.15, 2.40 at 40, over three seeds.
