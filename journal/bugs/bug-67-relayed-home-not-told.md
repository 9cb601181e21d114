# Bug 67: a home that a relay served was never told why it had no multicast

The tester of relays found it.

**Cause.** The diagnosis waits for unicast to work, and counted only UDP. A relay serves by HTTPS.

**Fix.** TCP's bytes count too. They show nothing of packet sizes, so that cause is named only where most bytes came by UDP.

With that alone, the cause came 3 s after multicast had stopped, before the relay had sent the 1 MiB by which the tester's script tells that it has taken over. That showed a weakness of the rule: after a cut of 3 s,
the first 30 kB of unicast were enough to blame multicast, which only needs longer to come back. Unicast must now have worked for 3 s, which is what a join is given elsewhere.
It was 2.5 s at first. The script then failed its set-up in nine runs of nine, because the right cause came when the relay had sent 0.86 MB.

**Cost.** The cause is told about 1.5 s later.

**Test.** `tcp_shows_that_unicast_works_and_nothing_of_packet_sizes`.
