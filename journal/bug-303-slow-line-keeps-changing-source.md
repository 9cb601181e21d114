# Bug 303: A console on a very slow line keeps changing source

Found by the tester of clients. **It is open.**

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
A limit on how often a slow relay is pardoned has not been tried.

**Test.** `a_slow_line_that_pauses_still_has_its_console_keep_changing_source` asserts the changes of source, but not the silence.
