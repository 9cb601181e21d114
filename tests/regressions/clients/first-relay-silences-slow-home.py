#!/usr/bin/env python3
"""Homes block UDP, and have 64 kbit/s with a queue of 0.1 or 1 s. A new console tries its relay before it knows how slow
its line is. Its tries used to hold up the edge's answers for over 10 s.
CONTROL=1 has no relay.
"""

import time

import clients_lib as lib

lib.fleet(edges=1, slowest="10Mbit", fastest="50Mbit")
lib.title("game", "10M")
if not lib.CONTROL:
    lib.relay("relay", 130)
    lib.set_map()
    lib.start_relay("relay")
    lib.serves("relay")
homes = [lib.host(f"home{n}", 200 + n) for n in range(12)]
for home, queue in zip(homes, ["100ms", "1s"] * 6):
    lib.sh(f"tc qdisc add dev p-{home} root tbf rate 64kbit burst 4kb latency {queue}")
lib.block_udp_upstream()
gets = [lib.Get(home, "game") for home in homes]
time.sleep(16)
if not all(it.events("connected to an edge") and it.process.poll() is None for it in gets):
    lib.give_up("a console did not connect, or has ended")
silences = [round(it.silence(it.began), 1) for it in gets]
lib.verdict(max(silences) > 10, f"the longest silences: {silences}")
