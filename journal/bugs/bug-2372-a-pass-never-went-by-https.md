# Bug 2372: a pass never went by HTTPS

The testers of the core and of the connectors found that a home which blocks UDP lost its channel or its relay about 14 s after its edge died in a full fleet.

A request went into a tunnel only if one to that very edge happened to be open, and a tunnel was closed as soon as its edge said that it was full. So every request went by UDP and was lost.

A console that has lost its edge now keeps the first tunnel that opens, and sends every request there for as long as that edge answers them. If a request goes unheard and it has no such tunnel, it opens one without waiting for its turn in the queue. A request that is turned down opens none, so a bad pass draws no run of handshakes. An edge that is past its limit on tunnels also answers passes for the 2 s that it keeps such a tunnel.

The other design was to hold each request until a tunnel opens, and to close that after the answer. We did not build it, since it costs a TLS handshake for each key, ticket and piece of the hash list, just when the fleet has least time. The cost of ours is one open TCP connection for each such holder.

Tests: `homes_that_block_udp_show_their_passes_through_tunnels`, `core/pass-never-goes-by-https.py` and `connectors/home-that-blocks-udp-loses-its-relay-in-a-full-fleet.py`.
