# Bug 56: a home that blocks UDP could not find the live edges

The testers of relays, of histories and of field conditions each found it. With one edge of 24 up, 35 of 40 consoles heard nothing for over 10 s. It also showed in a healthy fleet that has two address families.

**Cause.** A tunnel went to whichever edge had last been sent a datagram, at gaps that doubled to 4 s, even after an instant reset.

**Fix.** Tunnels have their own round of the fleet, in `https/tunnel_search.rs`, at the pace of probes. With one edge of 24 up, the slowest of 40 consoles now has an answer in 6.3 s. With four of nine killed, the longest silence of 120 is 4.5 s.

An outage looks like blocked UDP, so the danger was a crowd of TLS handshakes at a fleet that is coming back. A stream therefore has two steps now. The caller says when TCP has connected, and starts TLS only at the first bytes.
In between, the console probes that edge by UDP, and an answer ends the search. In the simulation, consoles that sit out an outage of 30 s make no TLS handshake at all.

Two parts of the plan were changed. A connect does not replace a probe, since a home that blocks TCP would then go round its fleet half as fast. Handshakes are not strictly one at a time,
since a frozen edge's system still takes connections, and two such edges would use up the 10 s.

The first form gave every connect 1.5 s. The tester of these fixes found that a line with a longer round trip then never opened a tunnel, which 0.3 could. Three connects at a time now get 8 s.

A stream that was closed also went on connecting for 8 s and then sent its TLS hello. Its connect no longer blocks.

**Cost.** While a fleet is down, each console sends every edge a SYN once in 4 s, which its system may repeat once. It used to open one connection in 4 s in all. A first tunnel takes 0.3 s longer. A caller of `Client` must call `handle_connected`.

**Tests.** `a_line_whose_round_trip_takes_seconds_gets_as_far_as_a_handshake`, the simulation's `tunnels.rs`, and the `waits` trial.
