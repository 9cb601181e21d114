# A link that collapses

## The problem

We expected that with the [estimator gone](dividing-links.md), each connection's congestion control would cope with a link far slower than its map.
It did not. In the simulation, 150 consoles on a link that fell to 600 kbit/s were offered 10 to 17 Mbit/s of unicast, and were silent for 20 s.
Version 0.2 had kept promise 3 on such a link.

Counting the packets by cause showed three floods, each of which is right for one console on a bad line:

- The controller ignores loss above 4%, and sends extra packets when it hears nothing.
- QUIC fills every packet with lost data first. So even a refusal of 80 bytes took 1,400, and holding consoles off did not help.
- Consoles that heard nothing shook hands with other edges, which said that they had room.

## The options

| Option | Verdict |
|---|---|
| Slow each lossy connection to a packet every 2 s | Not built. That is still more than the link carries, and leaves a refusal only three tries |
| Cap a link's unicast at a multiple of what is acknowledged | Not built. It needs the shaper again, and refusals would wait in it |
| Admit new fetchers to a link as slow start admits packets | Not built. Eight connections that never acknowledge would close the link |
| Count the consoles that don't acknowledge, link by link. Where they are a third, hold those off and reset their data streams | Built in 38180e6 |

The last is a vote of a kind, but the edge counts it from its own acknowledgements, and it falls only on the consoles that are deaf themselves.

## Measured

The longest silence, on two seeds, while a link is slow for 30 s. Leaves take 2 s.

| The link, for each console | 150 on channels: without the rule | With it | 100 on unicast: without | With |
|---|---|---|---|---|
| 4 kbit/s | 20, 16 s | 8.9, 8.2 s | 33, 32 s | 8.8, 7.2 s |
| 2.7 kbit/s | 28, 22 s | **10.3**, 8.0 s | 33, 33 s | 8.6, 9.3 s |
| 0.93 kbit/s | 30, 29 s | **21, 26 s** | 33, 33 s | **10.6, 10.5 s** |

On one seed at 2.7 and 4 kbit/s, the hold and the reset alone gave 27 and 11.2 s, as handshakes then filled the link. Rationing those gave 9.3 and 10.0.

With a threshold of an eighth, 60% loss counted as a jam, and about 60 of 200 consoles missed a key after their edge died, on each of three seeds. With a third,
they were 1, 58 and 0.

What is left at the slowest rate is multicast. The crowd kept 3 to 6 Mbit/s of layers on a link of 0.14 for 17 s. The [circuit breaker](circuit-breaker.md) came of that.

## Those who hear buried the rest

The case `collapse-unicast` of the example `crowds` has 100 consoles on a link that falls to 1 kbit/s each. It still broke promise 3, with 19 s. Counting packets by
the second showed that the jam was found within 3 s, and that the link then carried its refusals. But each console that heard its hold and acknowledged it was no longer
deaf, and was served at its line's rate again. Ten of those offered 3 Mbit/s to a link of 0.1.

| Option | Verdict |
|---|---|
| Hold every console below a jammed link | Not built. Eight dead or hostile consoles would stop a small link's unicast |
| Let each connection have one packet in flight | Not built. A hundred of them are still 30 times the link |
| Cut the link's rate while it is jammed, and double it each second after | Not built. A jam takes 1.5 s to show, so each round would overshoot eightfold |
| **Give the link twice the rate that is acknowledged, and a floor that doubles with each calm second** | Kept (7077ae4). It needs no shaper, since it limits only new turns |

The longest silence over seven seeds is now 8.5 to 9.9 s, where two seeds without it gave 18.6. Under 60% loss it also cut unicast from 24% to 19%. The price is that
unicast takes about 10 s to regain the whole link once it has healed.

## Two false trails

- **The simulation dropped all unicast on a full link.** Within each 5 ms step an edge sent its channels first, so a full queue never had room for a refusal. That was
  the 11.3 s silence on a swinging link, which we had put down to newcomers' handshakes. The two kinds are now mixed while the backbone is full.
- **Consoles that were gone counted as deaf.** Eight that had moved away from a stranded edge kept its link jammed for 80 s. A console now counts for 15 s after it was last heard.

Resetting a data stream had a race too. A request for the hash list that crossed the reset was answered twice, and the console took that for a fault.
