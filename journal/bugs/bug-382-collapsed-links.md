# Bug 382: silence on links that collapse

The [sweeps of bug 88](bug-88-silences-and-sweeps.md) found it. It is now rarer, and **not mended**. All figures are from the simulation.

## Causes and fixes

| Cause | Fix |
|---|---|
| A link of 60 kbit/s passes five packets a second. A console on few layers often got none in an interval, took that for an outage, and kept 1.5 Mbit/s on the link for 3 s more | An empty interval counts as an overload if the queue had just leapt. Any long queue was tried first, and tripped on an outage that followed a probe. A trickle behind a queue trips the breaker in two intervals, not three |
| Probes were answered before the jam was known. The handshakes that followed offered the link seven times its rate | Behind a long queue, a console believes the first edge that says it is full |
| An answer to a probe that named no wait cut short the 6 s that a hold had named | It is not passed on |
| Under eight consoles never show a jam. Their unicast lost 95% of its packets, and each complaint got one answer | A deaf console with data outstanding is called for 1 s after a complaint |
| One packet that got through ended a console's deafness, so eight of twelve were seldom deaf at once | With data outstanding, it counts for 2 s more |
| A link's slow start could end with its jam, as consoles that are held off ask for nothing | It lasts until it reaches the link's rate. Alone, this changed no count |

| Runs with a breach | Before | After |
|---|---|---|
| 247 of `collapse`, at 1 kbit/s each and 60 kbit/s at least | 6, up to 17.0 s | 1, of 10.7 s |
| 400 with 1 to 30 consoles on unicast, at 60 kbit/s for 204 s | 225, up to 93 s | 147, up to 87 s. 137 of them have three to six consoles |
| 5 with five consoles on unicast, at 200 kbit/s | 2, up to 31 s | None |
| The first 44 of `collapse` that fall under 60 kbit/s with no floor | 24, up to 37 s | 21, up to 31 s |
| 5 with 300 consoles at 500 bit/s each | 5, up to 18 s | 5, up to 17 s |

The 400 are seeds 0 to 39, with 1 to 6, 8, 12, 20 and 30 consoles. The table was first measured with a wait of 4.5 s for each handshake behind a long queue, and those seeds were not recorded. It then had 175 and 79 of the 400.
So both columns were measured again, before 53d7a503 and after d2213667, except the first row's 6. That row's new seeds are from 9000000, and may not be the same.

That wait was undone in d2213667. The tester of this fix found that it kept a home with a full queue silent for 12 to 15 s when its edge died.
In seed 9300266 of `waits`, each new tunnel began the wait afresh, so the handshake never came. The seeds in the tests pass without it.

**Cost.** An application may get up to 40 `Busy` events in a second. That was not measured.

## What failed

| Idea | Result |
|---|---|
| Four deaf consoles make a jam | 26 of the 400 broke the promise, but five consoles used a tenth of a link of 200 kbit/s, where they had used nine tenths |
| A connection shrinks its window when acknowledgements come very late | 85 of the 400, against 72. The consoles then acknowledged enough to hide the jam |
| Every deaf console that complains is called | The calls flooded the link, and reached consoles that were only slow to acknowledge |
| A link whose jam comes back starts ten times more slowly | It doubled the use of a jammed link, but in 15 of 130 runs a console had no data 25 s after the link healed |
| The same, but only while deliveries lag | It gained nothing |
| A jammed link is sent no more than it delivers | It mended seed 9000009, but at 0.9 times, 30 consoles used 6% of a link of 1 Mbit/s and not 20% |
| A tripped console stops hurrying, reports less often, or trips on any hold | No change |

## What no design can do

**A link under 17 kbit/s.** At the moment of a collapse, the link's queue fills with 16 channel packets of 1,333 bytes, or 171 kbit. They were sent before anyone could know. They are scattered symbols whose key may never be disclosed, so they need not give a row.
Any refusal waits behind them, which takes over 10 s below 17 kbit/s, and 14 s at 12 kbit/s. With leaves of 2 s, and 1 s to notice, the queue is still full after 3 s, which moves the limit to 24 kbit/s.

**A crowd.** A refusal takes about 75 bytes, or 600 bits. After those 3 s, a link of R bit/s has 7 s for its queue and one refusal each, so N consoles need R of at least 24,000 + 86 N. That is 50 kbit/s for 300.
It assumes that no other packet is sent and none is lost. But a console that hears nothing must probe, in case its edge has died, and a round of three edges in 4 s draws 280 bit/s of answers.
So the promise can't be kept for 300 consoles under about 450 bit/s each. From there to 1 kbit/s each, and from 25 to 60 kbit/s in all, a better design could keep it.

**A slow uplink.** QUIC pads a console's first two datagrams to 1,200 bytes, and each takes 2.5 s at 4 kbit/s. That leaves room in 10 s for one more, where a console sends five before the first answer.
It can't yet tell that line from one that loses packets, or from a dead edge, and those need the early tries. So one rule can't serve both, and under 2 kbit/s none can.
That such a console never gets started is a fault all the same: it keeps its uplink full, so its hello always misses the edge's 8 s. Spacing handshakes by the first round trip would also silence a console whose edge was merely late once, so it was not built again.
