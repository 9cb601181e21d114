# Bug 917: five consoles that shared 200 kbit/s could hear nothing for over 10 s

**Found by** the simulation. It was a known issue, left from [bug 382](bug-382-collapsed-links.md).

**Cause.** The edge answered every complaint, but its answers waited for the congestion window. On a link that lost nine packets in ten, that allowed about twenty tries in the time that was left.

**Fix.** An answer may go beyond the window, once in 50 ms. It still counts as in flight, so later data waits for it.

| Answers beyond the window | Of 200 seeds, over 10 s | Longest silence |
|---|---|---|
| None | 2 | 10.1 s |
| One in 100 ms | 0 | 9.8 s |
| One in 50 ms | 0 | 8.8 s |

**What failed on the way.** At 60 kbit/s those packets raised the median silence from 24 to 33 s. They now go only while the round trip is under 1.5 s, and never through a tunnel that limits its window.

**Cost.** A console that complains can be sent 230 kbit/s that its window would not allow, until an answer gets through.

**It is rarer, and not mended.** With that bound on the round trip, seed 179 has a silence of 10.9 s. It was the only such seed that a sweep of 390 reported. The cure is for a few connections to stop overfilling their link.

**Test.** `a_few_consoles_that_share_200_kbits_are_always_answered` is still expected to fail. It now starts at that seed, and has more. It was not run on the real programs.
