# Bug 303: A console on a very slow line keeps changing source

Found by the tester of clients.

**How it shows.** The fleet's slowest line was 10 Mbit/s, and homes had 60 to 500 kbit/s. With a relay or a cache, a console moved its orders up to 19 times in a minute. At 150 kbit/s with UDP blocked, it kept 56 to 74 kbit/s,
against 109 to 126 from an edge alone. The longest silence was 15 s, against 9.5. With UDP open it also loses rate, but was silent for 6.5 s at most.

**Cause.** A relay is dead after 1.1 s of silence, and slow after 1.25 s. On such a line one block takes about as long, and so does the repair of a lost packet. Each move loses what was on its way.
When the edge proves no faster, the slow relay is pardoned at once, however often that has happened.

**What was tried.** Four changes were tried together.

- Wait up to 1.4 s longer for a relay, if the edge's pieces have paused too.
- Keep 14 KiB on request over HTTPS, and not 32.
- Size each request by the measured rate.
- Count the edge's last pieces as the relay's.

Those homes then kept 70 to 92 kbit/s, and the longest silence was 12.7 s. That is too little to tell from chance, so none was kept. The pauses outlast the 3 s in which a console must leave a dead relay.

Waiting up to 5 s longer for a relay, by the edge's measured rate, did no better with UDP blocked: 68 to 112 kbit/s, and a silence of 11.7 s. With only 5 KiB on request it gave 72 to 103.
A relay's connection overfills such a line, so even those waits ran out, and they broke the 3 s.

**Fix.** If the edge has unicast to spare and yet brings 500 kbit/s or less, the line is slow. No relay is then pardoned, and each is tried only about every 54 s, at the end of a block.
The edge's last pieces count as the next relay's, since they take its line.

These are the rates in kbit/s that homes kept over 75 s. Each range covers a relay and a cache, and queues of 0.2 and 1 s.

| Line | Before | Now | With no relay |
|---|---|---|---|
| 60 kbit/s, UDP blocked | 24 to 26 | 23 to 42 | 42 to 44 |
| 150 kbit/s, UDP blocked | 66 to 93 | 100 to 114 | 121 to 126 |
| 150 kbit/s | 89 to 110 | 110 to 126 | 138 |
| 300 kbit/s, UDP blocked | 157 to 189 | 227 to 232 | 243 to 253 |
| 500 kbit/s, UDP blocked | 410 to 428 | 398 to 409 | 428 to 430 |

At 150 kbit/s, orders moved 4 to 6 times, against 8 to 17, and the longest silence was 8.3 s, against 8.1.

**Cost.** Such homes take their titles from an edge while it has unicast to spare. At 500 kbit/s they had mostly settled at a relay.

**The silence at the start.** The first try comes before the line is known. At 60 kbit/s with a queue of 1 s and UDP blocked, the console then heard nothing for its first 12.5 s.
The relay's first 32 KiB fill the queue, so the edge's first packets are lost, and its refusals then [wait in the tunnel](bug-480-refusals-wait-in-a-tunnel.md).
Asking the first relay for only 4 KiB at first was tried. The relay was then left 0.4 s later, as slow and not as dead, and four such homes were silent for 11.7 to 15.4 s. It was not kept.

After [smaller first windows](../live-connections.md#the-slow-tunnel), a rare silence was left, and the first try still got the blame. The log of such a home showed a *second* try. The edge's TCP was waiting to repeat its lost packets, so the edge
seemed no faster than the relay, and the relay was pardoned 2.5 s later. Its bytes then held the edge up again. A console whose first relay takes over half a second to bring under 32 KiB now dials none for 7 s.
The first two builds ran side by side, twelve times each with 40 homes of 64 kbit/s:

| Build | Homes silent for over 10 s | Longest |
|---|---|---|
| Before | 10 of 480 | 13.4 s |
| After, without the half second | 0 of 480 | 9.3 s |
| Only after a relay that is judged slow, and not dead, in later runs | 1 of 480 | 10.2 s |
| **As described,** in later runs | 0 of 480 | 9.5 s |

**Tests.** `a_slow_line_that_pauses_has_its_console_try_the_relay_about_once_a_minute` and `an_edge_that_is_silent_or_has_nothing_to_spare_keeps_no_console_from_its_relay`. Both tests fail with their fixes taken out.
