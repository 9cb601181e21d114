# Bug 300: A relay that ran late left its port idle, and the plan was five times too low

Found when `tidecast plan` was [checked against the lab](../planning.md). It was part of bug 85. **Three causes are fixed, and a rare form is still open.**

**How it showed.** In some runs of `plan-relays`, homes left their relays and filled the backbone. The places were blamed, but a relay's 54 homes fit in its 55. On seed 7 the backbone's peak was 5.6 Mbit/s when the lab had CPU,
and 26 when it shared two cores with another lab and a build. All who left had judged their relay slow.

**Cause.** A console books one turn at the port at a time, and a turn was 10 ms of its share, or 2,560 bytes. So at a full port it got one such turn each time that the relay's thread ran.
A thread that ran every 50 ms gave it 0.4 Mbit/s, however little CPU that took. Each console then took its whole line from an edge for 16 to 48 s.

**Fix.** A relay notes the gaps between its runs that made a turn late, and its turns and pacers grow to cover them.
With no delay on the lines, and a relay of 11 consoles stopped for 70 ms at a time for 12 s, the relay sent 5.5 MB and the edge 14.2. They now send 15.9 and 0.02.

The plan also took a relay to send its whole `rate`, and not 90%. Its p99 stretch for that scenario went from 3.44 to 3.99, where the lab has 4.10. A test had asserted the whole rate, and now asserts 90%.

**On the way.** We first blamed consoles that were short of CPU, and had them discount their own lateness. Consoles that were stopped for 300 or 450 ms at a time lost nothing even without that, so it was dropped.

**The second cause.** With a round trip of 10 ms, that fix alone did little: the relay sent 7.5 MB and the edge 13.5. A connection's own pacing made up for only 5 ms of lateness.
A relay's now makes up for its measured delay too, and the same run gave 15.9 and 0.01 MB. Edges pace as before. `a_thread_that_runs_every_70_ms_keeps_its_rate` covers it, and its steps gave under half on the old code.

**What that left.** In `plan-relays`, with only the relays stopped for 60 ms in every 68 for a minute, consoles left a relay 132 times before. With both fixes they did so 28 times, in a run that was cut off at 88 s.
That is enough to fill the backbone, whose peak was 29.7 Mbit/s in both. Why those left was not traced.

**Cost.** A relay that runs late sends larger bursts. One that lacks the CPU for its consoles' bytes loses them to the edges, as before.

**Tests.** `a_full_relay_fills_its_port_however_seldom_its_thread_runs` fails without the fix. The plan's `homes_without_multicast_wait_for_their_link_until_it_has_relays` does too.

## One that left stayed away for long

**Cause.** A slow relay rested for 16 to 48 s at once, because a try that failed cost 1.5 s.

**Fix.** A console at its edge returns to a slow relay as to a dead one, after about 4 s, and then after twice as long each time. Such a try has half a second to show that the relay is well.
With a relay's port cut to a twelfth of what its six homes take for 3 s, they were back within 5.6 s of leaving, against 33.5. The edge sent 99 MB, against 211.

**Cost.** A relay that stays slow gets about three more tries. With that port slow for 49 s, the homes received 447 MB, against 467.

**Beside dead relays.** A failure may cost a console 3 s in all. At first, one that had spent those waiting for two dead relays made no early try. Orders now wait only 0.4 s for another relay after a slow one, and not 1.4 s,
which leaves time for two early tries. The dial goes on while the edge serves. `a_relay_that_is_slow_for_3_s_beside_two_dead_ones_soon_has_its_console_back` shows it.

**Test.** `a_relay_that_is_slow_for_3_s_loses_its_console_for_no_longer_than_a_dead_one`. It fails with the fix taken out.

## The plan's figure, measured again

With four cores to itself, `plan-relays` gave a backbone peak of 5.68 Mbit/s on seed 7 and 5.67 on seed 42. Beside 24 integration tests at once, seed 7 gave 25.9, and the lab's own fabric ran up to 1.9 s late. That is one run each.
