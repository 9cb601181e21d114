# Bug 111: a console whose path stopped carrying large UDP never tried HTTPS

The second tester of clients found it. Pings and refusals still passed, and three of eight consoles gave up.

**Cause.** Only a search that got no answer opened a tunnel.

**What failed.** The new search for tunnels begins whenever handshakes fail, and that was expected to mend this too. It made it worse: eight of eight gave up. All were deaf, so their link counted as jammed.
They were held off in turn, and a jammed link takes almost no handshakes.

**Fix.** A console that lacks data, hears its edge, and has had no full-sized packet for 20 to 40 s opens a tunnel to that same edge, and its connection moves into it. That needs no new place. None of the eight gives up.

That alone still left silences of over 10 s in the simulation. An edge packs `Busy` into the same packets as blocks, so it was dropped with them. An edge that acknowledges complaints and does not answer them now brings the tunnel on at once.

**Cost.** On a link that really has collapsed, a console that gets no full-sized packet for so long makes one TLS handshake of about 4 kB. Near 1 kbit/s for each console, that competes with refusals. It was not measured, as neither the lab nor the simulation carries TCP.
A padded probe was considered, and would cost such a link nearly as much each time.

**Test.** `consoles_whose_path_begins_to_drop_large_packets_go_on_in_tunnels`.
