# Bug 300: A relay that ran late left its port idle, and the plan was five times too low

Found when `tidecast plan` was [checked against the lab](planning.md). It was part of bug 85. **One cause is fixed, and the bug is still open.**

**How it showed.** In some runs of `plan-relays`, homes left their relays and filled the backbone. The places were blamed, but a relay's 54 homes fit in its 55. On seed 7 the backbone's peak was 5.6 Mbit/s when the lab had CPU,
and 26 when it shared two cores with another lab and a build. All who left had judged their relay slow.

**Cause.** A console books one turn at the port at a time, and a turn was 10 ms of its share, or 2,560 bytes. So at a full port it got one such turn each time that the relay's thread ran.
A thread that ran every 50 ms gave it 0.4 Mbit/s, however little CPU that took. Each console then took its whole line from an edge for 16 to 48 s.

**Fix.** A relay notes the gaps between its runs that made a turn late, and its turns and pacers grow to cover them.
With no delay on the lines, and a relay of 11 consoles stopped for 70 ms at a time for 12 s, the relay sent 5.5 MB and the edge 14.2. They now send 15.9 and 0.02.

The plan also took a relay to send its whole `rate`, and not 90%. Its p99 stretch for that scenario went from 3.44 to 3.99, where the lab has 4.10. A test had asserted the whole rate, and now asserts 90%.

**On the way.** We first blamed consoles that were short of CPU, and had them discount their own lateness. Consoles that were stopped for 300 or 450 ms at a time lost nothing even without that, so it was dropped.

**What is left.** With a round trip of 10 ms, the same relay sent 5.6 MB before and 7.5 after, and the edge 12.3 and 13.5. In `plan-relays`, with only the relays stopped for 60 ms in every 68, the backbone's peak was 29.7 Mbit/s before and 29.5 after.
The likely cause is that a connection's own pacing makes up for only 5 ms of lateness. Letting it make up for the relay's measured delay has not been tried. Edges share that code.
`a_thread_that_runs_every_70_ms_still_sends_under_half_of_its_rate` asserts that limit, and not the backbone's load.

**Cost.** A relay that runs late sends larger bursts. One that lacks the CPU for its consoles' bytes loses them to the edges, as before.

**Tests.** `a_full_relay_fills_its_port_however_seldom_its_thread_runs` fails without the fix. The plan's `homes_without_multicast_wait_for_their_link_until_it_has_relays` was not run on the old code.
