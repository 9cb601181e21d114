# Bug 480: on a slow line, refusals waited in the tunnel for over 10 s

Found on the real programs, when the control of [bug 303's](bug-303-slow-line-keeps-changing-source.md) script was given a title with blocks of 256 KiB.

**How it showed.** Homes with 60 to 150 kbit/s that block UDP had neither a block nor a refusal for up to 19.7 s. There was no relay. With one, it happened at 300 kbit/s too. By UDP, such homes were silent for 7.2 s at most.

**Cause.** A refusal can't overtake what TCP already holds, and the edge gave TCP too much in two ways.

- While nothing is acknowledged, it sends extra packets to outlast a burst of loss. TCP repeats what it loses, so those only queued.
- After a repair, TCP hands over all that had waited at once. The controller took that for a fast path that acknowledges in batches, and widened its window each time.

The simulation's tunnels have no TCP below them, so it could show neither.

**Fix.** A connection in a tunnel sends no extra packets. Its window is at most the first window and what was acknowledged in about the last second.

These are 32 homes with 60 to 150 kbit/s and queues of 0.2 to 2 s, for 45 s. Each row is one run.

| Edge | Homes silent for over 10 s | Longest silence |
|---|---|---|
| Before | 27 | 19.7 s |
| With no extra packets | 11 | 21.6 s |
| With the limit too | 0 | 8.4 s |

**Cost.** A tunnel that has been idle starts from a small window again, as TCP does. These are the seconds that four homes took for 10 MiB, in one run each on busy cores.

| Line | Before | Now | With 3% loss, before | Now |
|---|---|---|---|---|
| 2 Mbit/s | 49.9 to 50.1 | 49.8 to 50.1 | 51.9 to 52.4 | 51.3 to 52.7 |
| 10 Mbit/s | 12.6 to 12.9 | 12.4 to 12.8 | 12.7 to 13.3 | 13.9 to 14.3 |
| 40 Mbit/s | 5.9 to 6.9 | 5.4 to 6.6 | 6.1 to 7.2 | 6.2 to 7.4 |

**Test.** `a_tunnel_of_60_kbits_is_kept_busy_and_never_holds_5_s_of_data`. Without the fix, 263 kB waited, and with either half alone, over 90 kB did.
