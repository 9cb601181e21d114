# Bug 2380: a console with no room to wait was told that its edge was down

The tester of the core had more consoles wait for a release than an edge keeps. The rest were given a time to retry, and their applications were told every 4 s of that time that nothing came from the edge.

The console noted the refusal's time and then hung up. Hanging up ends the wait for a release, which set the start of the silence back to the present. Any refusal that ends a connection now ends that wait first. It costs nothing.

Tests: `a_console_that_has_no_room_to_wait_at_its_edge_counts_no_silence_until_the_time_named` and `core/waiter-with-no-room-is-told-that-the-edge-is-down.py`.
