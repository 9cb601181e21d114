# Bug 480: on a slow line, refusals wait in the tunnel for over 10 s

Found on the real programs, when the control of [bug 303's](bug-303-slow-line-keeps-changing-source.md) script was given a title with blocks of 256 KiB. A first fix was made and undone, and [a later one](../live-connections.md#the-slow-tunnel) holds.

**How it showed.** Homes with 60 to 150 kbit/s that block UDP had neither a block nor a refusal for up to 19.7 s. There was no relay. With one, it happened at 300 kbit/s too. By UDP, such homes were silent for 7.2 s at most.

**Cause.** A refusal can't overtake what TCP already holds, and the edge gave TCP too much in two ways.

- While nothing is acknowledged, it sends extra packets to outlast a burst of loss. TCP repeats what it loses, so those only queued.
- After a repair, TCP hands over all that had waited at once. The controller took that for a fast path that acknowledges in batches, and widened its window each time.

The simulation's tunnels have no TCP below them, so it could show neither.

## What failed

Each change was to the edge's window for a connection in a tunnel. The slow homes had 60 to 150 kbit/s and queues of 0.2 to 2 s. The others had 10 Mbit/s, beside an upload that kept a queue of 2 s full.
Each figure is from one run, or from two where it says "and".

| Change | Slow homes silent for over 10 s | Beside an upload |
|---|---|---|
| None | 27 of 32 in 45 s | Eight homes had 0.9 to 2.2 Mbit/s, and at most 8.7 s of silence |
| No extra packets | 11 of 32 in 45 s | 1.2 and 1.3 Mbit/s, with a silence of 11.3 s |
| Also no more in flight than the first window and what was acknowledged in the last second | 0 of 32 in 45 s | 0.07 Mbit/s, with a silence of 10.5 s |
| The same, over a second and three least round trips | 0 of 64 in 60 s | 0.8 and 1.3 Mbit/s |
| The same, with extra packets up to that limit, and 1.5 kB a second past it | 4 of 64 in 100 s | Eight homes had 0.2 to 1.3 Mbit/s, and one a silence of 10.8 s |

The third row was kept until its tester found how it slows every tunnel with a long round trip. The fourth was not tried with eight homes, as its window is no wider than the fifth's.
A home that uploads is far commoner than one with 150 kbit/s, so the old rules are back. A better design would ask TCP how much it holds, or send refusals on a connection of their own.

**Test.** `tests/known-issues/clients/tunnel-silences-slow-home.py` shows it.
