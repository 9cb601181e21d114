# Bug 262: a console tried tunnels to frozen edges before the one that had answered

A sweep of the simulation's `waits` found it in seed 9001486. A home began to drop QUIC and still passed probes, and then five edges of seven froze. The console was silent for over 10 s.

**Cause.** The search for a tunnel took the edges in a fixed order. A frozen edge's system still takes connections, so each cost a turn, though two edges had answered probes.

**Fix.** The last edge that said it is open has the first 0.6 s of that search to itself.

**Cost.** If that edge takes no tunnel, the search is 0.6 s longer.

**Test.** That seed, in `seeds.rs`.

## After a long outage

The tester of clients found a second form. Five edges froze for 25 s and one woke, and 4 of 24 consoles in homes that block UDP heard nothing for 11 to 13 s more. After eight failed TLS handshakes, each further one waited 4 s.

They now go round the fleet in 6 s, and are at least 1.2 s apart. So while every edge is frozen, a console sends up to 3.3 times as many TLS hellos. `the_edge_that_wakes_first_of_five_is_found_in_time` had 18.9 s of silence before.

## Among many frozen edges

With more than about seven frozen edges, that round took too long: 29 s with 24. We had feared that going faster would have a whole crowd shake hands with a fleet that is only overloaded.

That fear was misplaced. A hello goes only on a connection that the edge's system has taken. An edge accepts connections no faster than its ration of handshakes, and its system queues only 512 for each thread. So the edge bounds the load, whatever consoles do.

**Fix.** A search's first handshake has 0.7 s to itself, as before. If that gets no answer, the rest follow their connects, which go round the fleet in 4 s. An edge that wakes drops, unread, the connections whose consoles have left.

**Measured.** On the real programs, 16 edges froze and one woke. All 24 consoles had been silent for 10.7 to 16.1 s, and now the longest is 6.8 s.

**Cost.** A console holds up to 30 connections to a frozen fleet of 24. On a line whose round trip is over 0.35 s, it can begin several handshakes that it does not need. Neither cost was measured.

**Tests.** `the_edge_that_wakes_first_of_24_is_found_in_time` and `the_one_edge_of_24_that_does_not_freeze_is_found_in_time_by_newcomers_and_by_the_rest` had 29 and 27 s of silence before.
`a_client_that_has_left_is_known_before_its_hello_is_read` fails if no hang-up is noticed, and `a_server_that_was_held_up_shakes_no_hands_with_a_client_that_has_left` also fails if the server does not look.
