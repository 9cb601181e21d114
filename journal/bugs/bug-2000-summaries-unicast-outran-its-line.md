# Bug 2000: a summary console's unicast outruns its line

**How it showed.** In [the run of five million](../the-morning-on-48-edges.md), 366 of the 400 summary consoles on relays had a stretch under 1. One took 128 MB in 12 s on a line of 3.4 Mbit/s. Two eighths had medians of 0.33 and 0.64. Bounds have only a maximum, so nothing failed.

**Cause, as read.** A fluid line waits for the latest host's tallies, and its queue does not drain meanwhile. So that a late host would cause no loss, unicast then added nothing to the queue, and thus had no limit. Between many hosts some tally is usually late.

**What it spoils.** On many hosts, the stretch of any summary console that takes much by unicast. The 1.07 for relays [on nine edges](../where-the-time-goes.md#the-eighth-on-nine-edges-question-9) can't be trusted. Channels and whole consoles don't pass through this code.

**Fix.** Unicast has a clock of its own, with a test of the line. No run on many hosts has had that yet.
