# Bug 57: a console in a tunnel was silent for up to 22 s when its address changed

The tester of relays found it.

**Cause.** The console opened no tunnel to an edge that had one, and it held dead ones to every live edge until TCP gave up after 8 s.

**Fix.** It keeps only the tunnel that it uses. Once its edge has been silent for 2 s it looks for another, to that edge too, and the new one replaces the old. The longest of 24 moves is now under 5 s.

At first every new tunnel meant a new handshake, as before. An edge gave all of a tunnel's datagrams to one shard, so an existing connection reached its own only by chance. At a full edge that cost the console its place.
The edge now picks the shard by each datagram's connection ID, as it does for UDP. At an edge of 0.3 the console still falls back on a handshake.

**Tests.** `a_download_goes_on_in_time_when_edges_die_or_freeze_or_the_address_changes`, and `a_console_whose_address_changes_keeps_its_place_at_a_full_edge`. The simulation has its own steering, so the edge's is covered only by the tests in `blocked_udp.rs`, which would also pass with a handshake.
