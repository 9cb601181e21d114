# Bug 911: the one edge of 24 that ran was found late through loss

**Found by** the simulation, and shown on the real programs by the tester of known bugs.

**How it showed.** At 18% loss each way with no TCP, 12 of 90 consoles waited over 10 s for a refusal.

**Cause.** Each edge was probed once in 4 s, and two tries both fail 11% of the time.

**Fix.** A console goes round the fleet in 1.25 s once a whole round has had no answer and it has had no block for 4.5 s. It does not if its path is full, and any answer ends that pace. The longest wait of the 90 was then 7.0 s.
Six probes a second in any fleet, as was proposed, would leave 24 edges as they were and load three edges six times as much.

**Cost.** In an outage a console of 24 edges sends 19 probes a second, or 7 kbit/s, where it sent 6. An edge that returns gets 80,000 a second from 100,000 consoles, until each has had one answer.

**What no design can do.** Lost probes look like a dead edge, so a silence stays possible. Six tries all fail once in 800 at that loss.

**Tests.** `the_one_edge_of_two_that_returns_is_found_in_time_through_heavy_loss` was expected to fail, and now passes.
`the_one_edge_of_24_that_returns_is_found_in_time_through_loss` **still fails**. Of its 40 consoles, 39 are refused within 5.4 s. The other sends that edge seven probes and gets no answer. Chance alone would do that in one run of 200, and we did not trace where each was lost.
